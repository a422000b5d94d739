# A node took a vouch for data that it knew to be a copy

Scripts: none
State: fixed

A model that tested restores noted it from the code. A and B save a write, B is put back from an earlier backup, and A is cut off. An operator who then vouched for B let B and C go on without the write, though B had logged that its data was a copy.

A vouch says that the disk was never restored, and the node did not hold that against what it knew. It was left so because a node that has only moved to another host is a copy too.

A replica now takes no vouch while it is an unconfirmed copy that has not rejoined, and `node vouch` fails and says why. The node's other replicas do take it. A moved node needs `confirm-restore` first, which is the word that no other node holds later data, and which the manual's way out for backups of different ages gives already.

`a_known_copy_takes_no_vouch` loses a bid without the rule, and the model's search "vouch for a copy" loses an entry in 6 steps. The cost is one more command for a moved node that must go on before it has rejoined.
