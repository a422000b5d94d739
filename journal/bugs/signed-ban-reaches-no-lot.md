# A catalog's ban that was sent as signed bytes reached no lot

Scripts: `signed-ban-reaches-no-lot`
State: open in part

A model that fixed [the sweeps](../ordering-sweeps.md) found it. A ban whose call ended `unknown` was retried with `submit`, as the manual says. That said `saved`, and swept nothing.

A client now keeps the key of each such call until it has a final outcome, and sweeps when its bytes are saved. TypeScript's also sweeps if its own key signed them. The tests are `a_catalogs_ban_that_is_retried_by_its_bytes_reaches_the_lots` and its twin in TypeScript.

Bytes that come without their key cannot be swept, as over a node's HTTP. Each lot's copy is a write that only that key can sign, and a node has no right to make one. The alternative is that a lot's committee reads the catalog as it judges, but the accept function depends on one namespace alone, and audits rest on that. The next `app sync`, or any later ban, finishes it.

A node could turn such a ban away, or call it `unknown`. But the ban is then missing from the catalog too, or the answer is false, and `submit` and the SDKs send the same bytes. The script shows what is left by failing.
