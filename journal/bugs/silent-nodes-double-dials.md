# A client of a dark site may know no other node

Scripts: `silent-nodes-double-dials`
State: open after a failed attempt

A model that tested the clients found that a dark site kept a Python client out for 46 s, and made every command fail. The dials' doubling was the cause, and [is fixed](dial-leader-livelock.md): the client now needs 7 s.

The script still failed in 5 of 13 later runs, with its Python client out for as long as it was watched. In the two that were looked at, the committee's members were in another order than in those that passed.
So the client had probably met only the founding charter, and knew no URL but its own, since it first asks for the roster's members minutes after it connects. That is not confirmed.

Taking the founders' URLs from the founding policy, or asking at the first connection, should cure it. Neither has been tried. Giving a client several URLs avoids it.

Asking for the roster's members at the first connection was tried, and the script then passed 5 of 5 runs. But `ns create --node URL` then sent its write past that node, so `null-id-lands` and `submit-ignores-first-signal` could not be set up. That was not traced, and the change was undone.
