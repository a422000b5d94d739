# Posts that wait for a dead committee shut out other namespaces' large posts and revocations

Scripts: `waiting-posts-shut-out-other-lots`
State: fixed

A model that tested HTTP found it, and no release had it. While one committee lacks its majority, other namespaces keep working. docs/guarantees.md also promises that overload shuts out neither other namespaces nor a revocation.

One lot's committee is down, and eight addresses post 200 MB to it through one node. A ninth address, which holds nothing, posts 100 kB to a sound lot, and then a revocation of 3,000 keys. Each is `busy` at all 13 tries in 15 s. With 0.5.0 both are saved.

`Account::post` in `crates/node/src/budget.rs` gave [its places](taken-post-gives-way.md) to whoever comes first, until that post's time-out of up to 5 minutes. No committee or namespace had a share, and no post gave way, even to a revocation. The 24 MiB for modest addresses did not help, since each of a crowd's addresses is modest and took that too.

Those 24 MiB are now [spare room](../spare-room.md), whose oldest posts give way to another namespace's, to a change of policy, or to another address's.
