# Deleted namespaces keep their own committees

Scripts: `deleted-keep-seats`
State: open for lack of time

A model that tested the operator's tools found it. After 200 namespaces with committees of their own are deleted, each member still holds their seats. No data is lost and no answer is wrong.

A deleted namespace must go on refusing writes, keep its ID and answer retries, each under a fresh certificate. So some committee must hold what is left of it. Three cures were weighed, and none was built.

- **Dropping the seats** leaves nobody to certify those answers. A stored last certificate cannot refuse a write that it has never seen.
- **Putting idle replicas to sleep** would lower the count that the script reads, but the seats would still need repair whenever a node leaves.
- **Giving the namespace back to its parent** is the real cure. The parent's members must first copy its policy and write IDs, since they forget those once they have no seat in the child. The parent's log then needs an entry that undoes the carve-out.
  The child needs a last handover that ends it, which is a new format for every client's directory. Catch-up, and [a restored parent](restored-parent-forks-living-child.md), both take each known birth for a living child.
