# A very long invitation of 0.2.0 was read as one of 0.3.0

Scripts: `old-long-invitation`, `old-use-lost-at-upgrade`, `old-use-splits-members`, `old-use-via-0.3.0-stalls`, `old-use-split-by-0.3.0`
State: open after a failed attempt

A model that tested the operator's tools found it. A guest had used an invitation made with `--expires 9999y` under 0.2.0. After the upgrade honest exports failed, the guest of a small namespace lost its rights,
and a member with a new disk got another policy hash than the rest, which stalled the committee once that member was needed.

0.3.0 keeps an invitation's version in the top bits of its expiry, and an expiry 8,900 to 17,800 years ahead has those bits. It then hashed a redemption where 0.2.0 had hashed the write.

No rule on the value can cure this, since `9999y` of 0.2.0 and `1080y` of 0.3.0 are the same number, and both may be in logs. The stored policy entries do show which it was, and so does the certified hash. So:

- The migration reads each tiny namespace of more than one entry, and gives a shelf to one that has such a write.
- The source of a catch-up says which entries are old uses.
- A policy page may hold such a write, and an export names the last one. An export by 0.2.0 is checked against the hash as 0.2.0 made it.

The cost is that read in the migration, and one more look-up for each namespace in a step of catch-up.

The first fix left out a use that was only in the journal when 0.2.0 stopped. A model that tested it showed that members then disagree, or reject a committed bid and give its number again.
A leader now marks each section that has an invitation, and the migration notes that a folder came straight from 0.2.0. On such a node an unmarked batch is old.

A tiny namespace that 0.3.0 migrated lost the entry from its policy. It gets it back, because a first use that is found in a tiny namespace must be old. That changes its policy hash back to what 0.2.0 certified.

So does one that then grew under 0.3.0. The first start on a folder of 0.3.0 reads the first kilobyte of each namespace that is not tiny, puts a lost use back, and takes out any later redemption that it makes needless.
If its first entry is trimmed the use cannot be found. The members then agree with each other and with exports, and the guest needs a new invitation.

The tests are `what_an_older_release_numbered_with_a_very_long_invitation_still_verifies`, `a_new_member_copies_an_old_use_of_an_invitation_as_it_was_hashed`,
and `a_very_long_invitation_of_0_2_0_outlasts_the_upgrade`, which opens a folder that 0.2.0 wrote. Two more open it after 0.3.0 has migrated it, and after it has grown there.

## Members that 0.3.0 left at odds

A member that replayed or copied such a use under 0.3.0 stored a redemption, exactly as it would for an invitation of 0.3.0. If the others had stored the use under 0.2.0, its signatures for that namespace counted for nothing.
`old-use-split-by-0.3.0` shows that on the three releases. A new disk cured it, as that script shows with `--new-disk`, but nothing told the operator.

Nothing on that member's disk shows the difference, but the others' disks do, and only 0.2.0 and earlier made old uses. So a member that holds one says so once a second while the namespace is in use (`core/replica/old_uses.rs`).
One that lacks it fetches it, holds it against its own entry, mends its policy, and checks its open batches again. If the entry is trimmed, it believes the sender, as catch-up does.

The first write that needs that member waits a second or two. `members_that_read_an_old_use_in_two_ways_come_to_agree` fails without this.

## What cannot be cured

An unused invitation of 0.2.0 that ends between about 8,860 and 8,920 years ahead is refused as expired (`an_unused_invitation_of_8_900_years_is_good`). The guest needs a new one. Longer ones, `9999y` among them, work.

Reading every expiry before 2027 as one of 0.2.0 was tried. That test then passes, and `an_expired_invitation_of_0_3_0_has_those_very_bytes_and_is_refused` fails: an invitation that was dated in the past is good for millennia.
The two tests offer the same signed bytes to the same log, and ask for opposite answers, so no rule passes both. Refusing is the one that lets no forbidden write in.
