# An app's ban left the outbox before its sweep

Scripts: `outbox-drops-app-ban-before-its-sweep`
State: fixed

A model that tested 0.6.0 and this release's fixes found it. A TypeScript program was killed after `app.revoke` had saved its ban in the catalog. The next run found nothing in the outbox, so the key went on bidding in the lots.

Only the client's own calls had the outbox keep a catalog's change until its sweep had ended. Now an app's `revoke`, `withdraw` and `sync` do too. The tests are in `sdk/typescript/test/app-outbox.test.ts`. It costs nothing but a later deletion from the store.
