# After it repeats a catalog's lost rotation, `ns resume --app` opens none of the house's lots

Scripts: `lost-rotation-strands-apps-lots`
State: open

A model that tested the clients found it, and no release had it. docs/recovery.md promises that `--app` resumes all of an app's namespaces. After a repeated change of owners, the changelog says to resume again as the new ones.

The house hands a private catalog and its lots to a new key, and a later plan passes over the copy that holds this. The command as the old key rotates the catalog and stops. As the new key it opens the catalog, but is `not_entitled` in each lot, which the old key still owns. The old key may no longer read the catalog. So every run exits 5, and the lots stay frozen until each is resumed by its ID, or the old key is let back into the catalog.

`resume_app` in `crates/keelway/src/commands/resume.rs` resumes the catalog first, and only then reads its rights. That read fails, since the key has just given the catalog away.
