# A ban from Python or the proxy missed an app's existing lots

Scripts: `catalog-ban-misses-existing-lots`
State: fixed

**The fault.** Python and the proxy could revoke a key only in one namespace. In a catalog that said `saved`, and later lots copied
it, but the key went on bidding in the lots that were already listed.

**The fix.** Both call the Rust client's `App`, so there is still one sweep: `client.app(NAME)` and `POST /v1/apps/{ns}/...`.
A sweep has no one entry, so its success has no number, and its first failure names the namespace. `/v1/apps` counts as a write path in the
proxy's budget and when it stops. The proxy's creation in an app checks the catalog's owner before it creates anything.

**Not chosen.** A plain revocation could sweep whenever its namespace is a catalog, but that needs a guess at what is a catalog.

**A wrong guess.** The first script banned one key through the proxy and then another through Python, and looked only at the end. It
passed with an unfixed proxy, since Python's sweep gives each lot every ban that it lacks. It now looks after each.

**Tests.** `bugs/scripts/catalog-ban-misses-existing-lots.py`, `conformance/test_app_rights.py` and `conformance/test_proxy.py`.
