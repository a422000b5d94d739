# After a recovery with `--seat`, `status` says that no committee has a quorum

Scripts: `status-misses-seated-node`
State: fixed

A model that tested recovery found it, and no release had it. `status` exits 4 if a committee cannot save a write.

A new node takes every seat by `recover plan --seat`, and saves writes. Until it is added to the roster, `status` through that very node exits 4. It says that no node answers, that every committee waits for the new one, and that the stewards must recover them if their data is lost. It does not mention `node add`. `node doctor` also says that the node's committees have no quorum.

`survey::take` visited only nodes that the gateway's book or the roster lists. `find_moved` asks the profile's URLs, but drops an answer from a node that neither has.

It now also seeks, at those URLs, each member of a verified charter that nobody lists. That costs one round of calls, and only while there is such a member. The test is the script.
