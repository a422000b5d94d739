# A proposed first `--extend` needs an admin to submit it

Scripts: `proposed-extend-needs-an-admin`
State: open

This is what [the fix for proposals](proposed-extend-ignores-last-bid.md) leaves. A key with no right submitted an extension of 10 minutes and exited 0. A bid 16 s after the last was refused as `closed`.

That key cannot move the closing time, and the owners cannot sign the move ahead, since it depends on later bids. The only cure left is a new kind of entry, at which every bidder with a client of 0.5.0 would stall.

Such a `submit` now exits 5, and says to submit again as an owner or an admin. The cost is a needless failure for a key that may not read, where no data came before. The test is `an_extension_is_no_success_for_a_key_that_cannot_see_whether_data_came_before`.
