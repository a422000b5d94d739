# After any recovery, an app's reader takes the entries of another job's namespace

Scripts: `app-reader-takes-plain-readers-place`
State: open

A model that tested the clients found it, and no release had it. An app is the namespaces that its catalog lists, and a program that stores its cursors with its results gets each entry exactly once.

A program keeps all its cursors in one table. One job reads an app, and another an unlisted namespace. After a recovery that loses nothing, or any trim of the catalog, the app's job gets the other's five new entries and moves its place. Their own job never gets them, and nothing is reported. Under 0.5.0 it gets all five.

[The fix for two apps](trimmed-catalog-takes-other-apps-places.md) knows shared places only by another app's mark, and a plain reader has none. So `are_all_ours` holds in `crates/client/src/app_reader.rs`, and every place is opened. TypeScript has the same rule.
