# A catalog's former owner still invited, and its inviters banned the app's writers

State: fixed

An owner's first `invite --app` makes it an inviter of the app, and new namespaces copied that role after `ns rotate` too. That role now counts only while its key owns the catalog.
Namespaces that have it already keep it, as they keep any owner's grant, until `app revoke`.

An inviter of a catalog can grant any key there and then revoke it, which banned it from later namespaces. An earlier fix spared only the app's inviters and admins, and trusted whoever had ever been an owner.
Now only an admin of the catalog, or an owner at that time, bans a key that has any role in the app.

The tests are in `crates/keelway/tests/cli/groups.rs`, and `test_a_catalogs_former_owner_neither_invites_nor_bans` in `conformance/`.
