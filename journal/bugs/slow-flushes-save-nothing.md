# A committee whose flushes all took over 2 s answered nothing

Scripts: `slow-flushes-save-nothing`
State: fixed

A model that read the code suspected it, and the script showed it. With flushes of 2.5 s on all three members, none of three writes had a number after 40 s each. In the simulator reads failed too. Nothing was lost.

A member gave a batch up if it had no certificate 2 s after it was checked, because signatures are sent only once and can be lost. But a signature waits for its flush, so every batch was given up just before its signatures came, and so was each retry's.

The 2 s now run from the batch's commit, on the leader and on followers, since no signature is owed before that. A batch that is never committed ends with its leader's term.
The rule that counted a batch that was given up as a slow one is gone, since such batches now get their certificates.

`disks_whose_every_flush_takes_seconds_still_save_writes` has flushes of 2.2, 3.2 and 4.5 s, and fails without the rule. On real disks, [the lead then still did not rest](slow-flushes-pass-the-lead.md) from about 3 s on.
I also made gateways wait longer than 3 s for a member that says it serves. The script passed without that, because a client asks again under the same tag and the late answer then fits, so I took it out.

A leader that cannot commit now stops at 16 batches, where it made 16 more every 2 s. The other requests wait in its queues.
