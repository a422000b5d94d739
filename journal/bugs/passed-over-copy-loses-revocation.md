# A revocation in a copy that a recovery passes over is not in force

Scripts: `passed-over-copy-loses-revocation`
State: open

A model that listed the known faults found it. A first recovery lost a revocation, and the owner resumed the namespace. A second recovery was also given a backup that held the revocation. After the next `ns resume`, the revoked key's bid was saved.

A plan keeps the copy that was resumed last, and takes no change of rights from another history. It names the copy that it leaves out, but not its revocations. An owner who suspects such a loss can resume with `--shut` and revoke again.

No fix has been tried. The seed could carry those revocations, so that `ns resume` repeats them before it opens the namespace.
