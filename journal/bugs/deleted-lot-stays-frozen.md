# After a recovery, a deleted lot is frozen for ever, and every read of its app fails

Scripts: `deleted-lot-stays-frozen`
State: open

A model that tested the operator's tools found it. docs/groups.md promises that reads of an app pass over deleted namespaces, and docs/recovery.md that owners can resume a frozen one.

A private lot is deleted, and later its committee is recovered. `ns resume --app` exits 0. From then on, `read --app`, `pipe --app` and a group's worker deliver the other lots and exit 5, for a granted key that is no owner. They say that the deleted lot is frozen until its owners resume it, and `ns resume` is refused since it was deleted. It showed in 3 of 3 runs of the script, and the pipes were tried once. The same reads pass before the recovery, and after one in which no lot was deleted.

crates/core/src/member/lead/cut.rs:441 answers `Frozen` before it looks at `deleted_at`. `Policy::is_frozen` in crates/log/src/eras.rs holds for a deleted namespace, which takes no `Resume`.

Look also at a lot that is deleted while it is resumed shut, at follows in the SDKs, which keep trying a frozen namespace, and at `app grant` and `app revoke` by an admin.
