# A namespace's sites are a rule, and no longer a preference

## The problem

`first-write-leaves-chosen-sites` created a namespace with `--sites`, wrote at once, and found the payload on a disk at another site. The shared committee ordered the namespace until its own was born and had moved.
Reading showed three more ways out. A repair took the best node anywhere when the sites had none free, distinct operators outweighed the sites, and `ns move` did not look at them.
Only the command line checked a placement, and only that each site had one node.

## The choice

| Question | Options | Choice |
|---|---|---|
| Who holds a payload back? | The accept function, or the leader alone | The leader. The accept function knows no committee, and a stricter one would reject old logs |
| When does a placement hold? | When the voters are at the sites, or all who get batches | All: voters, outgoing members and learners, in the latest and in the committed configuration, and any aim that is applied or on its way. The committee must also be the namespace's own, since a shared one may move anywhere |
| Do `--members` and `--own-committee` hold data too? | Yes, or no | No. They give nothing away, and a busy lot that asks for five members would stop for the whole copy. A size that the roster cannot give is still not taken |
| What is a held write told? | A new reason, or `busy` | `busy`, so every client retries by itself. The script's whole run, with the move, took 2 to 3 s in five runs, and 16 s in one on an overloaded machine |
| What is a placement told that cannot be met? | `refused`, or `not_yet` | `not_yet`, as `unplaceable`. Nodes can be added, so it is not for ever, and no follower could check it |
| How does that travel? | A `busy` with a wait of its own, an old reason with an impossible value, or a new tag | A new tag, for clients that [announce that they know it](first-extension.md). Others are told `not_entitled`. They would retry a `busy` until their time-outs |
| The sites' nodes belong to one operator | Let the sites narrow the operators' shares, or turn it away | Turn it away. An admin may set sites, and could otherwise hand the committee to one operator without the owners. They can move it there first |
| A member dies, and the sites have no other node | Replace it from elsewhere, or keep it | Keep it, as any committee does that has no node to turn to |

Sites override an earlier `ns move`, and the committee then takes the size that is asked for, or the network's.

## What it costs, and what is left

A namespace whose sites are set later takes no data while it is copied. One whose stored placement cannot be met takes none until that is mended, and is told why.
Gateways pass payloads on in memory wherever they are.

A model that tried to break this found that a recovery still seated its committee anywhere, and loaded the seed there (`recovery-leaves-chosen-sites`). A plan now reads the sites from the backups first, and seats such a committee only there, apart from its parent.
If no node there answers, the committee is left to a later plan, so that one namespace does not hold up the others. That reading costs a second pass over the backups, if any lost committee is a namespace's own.
A namespace whose shared committee is lost before the carve-out is seeded with the rest of that committee. It holds no payload from after its setting.

`crates/sim/tests/traps/sites.rs` searches every simulated disk for the payload, with each rule and without it.
