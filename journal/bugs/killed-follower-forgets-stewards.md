# A follower that is killed forgets the stewards, so a former one misleads it

Scripts: `killed-follower-forgets-stewards`
State: fixed

A model that tested the clients found it. The command line remembers stewards in its home folder, and a former steward can mislead only a client that has reached no honest node since the change.

`pipe --follow --cursor` starts after a rotation, gets twelve entries from an honest node, and is killed five seconds later. The former steward recovers that node from an older backup, while the other two go on. The next run exits 6, and is told to undo five saved entries. After SIGTERM in place of the kill, it exits 0.

`with_context` in `crates/keelway/src/main.rs` calls `keep_trust` only at a command's end, since [its timer is gone](follow-forgets-era-of-later-lot.md). From reading, the places that [have shown a certificate](operator-poses-as-another.md) are forgotten too. A proxy has the same gap, and so has Ctrl-C on a `read --follow` with no cursor.

Every command now looks five times a second for new stewards and certified places, and writes to its home only if there are some. The test is the script.
