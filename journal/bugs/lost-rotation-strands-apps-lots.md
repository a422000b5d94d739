# After it repeats a catalog's lost rotation, `ns resume --app` opens none of the house's lots

Scripts: `lost-rotation-strands-apps-lots`
State: fixed

A model that tested the clients found it, and no release had it. docs/recovery.md promises that `--app` resumes all of an app's namespaces. After a repeated change of owners, the changelog says to resume again as the new ones.

The house hands a private catalog and its lots to a new key, and a later plan passes over the copy that holds this. The command as the old key rotates the catalog and stops. As the new key it opens the catalog, but is `not_entitled` in each lot, which the old key still owns. The old key may no longer read the catalog. So every run exits 5, and the lots stay frozen until each is resumed by its ID, or the old key is let back into the catalog.

`resume_app` in `crates/keelway/src/commands/resume.rs` resumed the catalog first, and only then read its rights. That read failed, since the key had just given the catalog away.

It now reads the list and the rights before it resumes the catalog, and falls back on those if it may no longer read. So the old key repeats each lot's rotation, and the new key's run opens the app. The first fix fell back only on `NotReader`, and changed nothing: a frozen catalog answers `Frozen` to a key that does not own it. The test is `an_apps_resumption_repeats_the_lost_rotation_of_a_private_catalog_in_its_lots_too`.

A run that was cut short after the catalog could not read the list again. So the catalog's change of owners [now comes last](app-resume-misses-withheld-listings.md).
