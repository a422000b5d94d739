# A sweep's second look came too seldom after a withdrawal, and too often after a grant

Scripts: `late-withdrawal-skips-second-look`, `sweeps-chase-steady-grants`
State: fixed

A model that tested 0.6.0 found both, in the work on 0.7.0. Where the house was only an admin of its lots, a paused withdrawal undid a later grant in 63 to 70 of 1,000 lots. And with 40 calls of `app.grant` a second, a call took up to 22 s, against 3.3 s in 0.6.0.

After its writes, a sweep looks at the catalog again. It skipped that look after a withdrawal. After any other write it planned again whenever the catalog had moved, so each open sweep took on every later grant.

It now looks after each round of writes, and takes the later catalog only if that has changed the owners, the recovery keys, or a key that those writes named. Any other change is left to its own sweep.

It is tested by `a_late_withdrawal_by_a_lots_admin_is_mended_by_its_second_look`, its twin in TypeScript, and `a_sweep_leaves_later_changes_of_other_keys_to_their_own_sweeps`. A withdrawal takes one more round trip, which the lots share.
