# A proposed first `--extend` needs an admin to submit it

Scripts: `proposed-extend-needs-an-admin`
State: fixed

This is what [the fix for proposals](proposed-extend-ignores-last-bid.md) leaves. A key with no right submitted an extension of 10 minutes and exited 0. A bid 16 s after the last was refused as `closed`.

That key cannot move the closing time, and the owners cannot sign the move ahead, since it depends on later bids. The only cure left is a new kind of entry, at which every bidder with a client of 0.5.0 would stall.

Such a `submit` now exits 5, and says to submit again as an owner or an admin. The cost is a needless failure for a key that may not read, where no data came before. The test is `an_extension_is_no_success_for_a_key_that_cannot_see_whether_data_came_before`.

## Fix

That was wrong: a rule that only leaders apply needs no new kind of entry. [The leader now turns the proposal away](../first-extension.md) and names the closing time that would do, so no extension is saved that misses the last bid. Owners propose it again with that time, and any key can submit that. An admin can still submit it as it is.

The script demanded that the first submission keep the lot open, which no key without a right can bring about. It now accepts exit 5 if nothing was saved, goes on with the time that was named, and still demands the late bid. The test is now `a_proposed_extension_that_misses_the_last_bid_is_saved_only_after_a_later_close`.
