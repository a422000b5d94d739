"""A revocation in an app's catalog that is called saved must hold in the app's lots, or the call must fail.

The promise: "the catalog's policy holds the app's roles and bans" (docs/rooms.md), and no entry after a revocation carries the key.

The steps: an app's owner grants a key the right to write, with `app grant`. It revokes it with a plain revocation in the catalog,
through Python, the proxy and the command line, each with a key of its own. Each key then bids in a lot that was there before, and in
one that is made afterwards. It passes if no bid is saved, but for those of a caller that got an error.
With --control the owner runs `app sync` after the revocations.

The cause: lots hold copies of the bans, which only `sweep` in crates/client/src/app/sweep.rs renews. Nothing marks a namespace as a
catalog for the SDKs and the proxy.
"""

from catalogkit import *

keelway = python_sdk()

with Network() as net:
    cheats = dict(zip(("python", "proxy", "cli"), keys(net, "python", "proxy", "cli")))
    house, old = net.create("house"), net.create("old", "--app", "house")
    net.ok("app", "grant", "house", *cheats)
    told = {}
    with keelway.connect([net.nodes[0].url], net.id, key=own_key(net)) as client:
        try:
            client.revoke(house, cheats["python"])
            told["python"] = False
        except keelway.KeelwayError:
            told["python"] = True
    port, token = free_port(), "a-token-for-this-test"
    net.spawn("proxy", "--admin", "--port", str(port), "--token", token, stdout=subprocess.DEVNULL)
    wait(lambda: get(f"http://127.0.0.1:{port}/readyz")[0] == 200, 10) or setup_failed("no proxy")
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    body = json.dumps({"keys": [cheats["proxy"]]}).encode()
    try:
        HTTP.open(urllib.request.Request(f"http://127.0.0.1:{port}/v1/ns/{house}/revocations", body, headers))
        told["proxy"] = False
    except urllib.error.HTTPError as error:
        error.code == 404 and setup_failed("the proxy has no such call")
        told["proxy"] = True
    code, out, err = net.text("revoke", "house", "cli")
    print("`revoke`:", code, out, err)
    told["cli"] = bool(code)
    CONTROL and net.ok("app", "sync", "house")
    new = net.create("new", "--app", "house")
    in_old, in_new = ([who for who in cheats if writes(net, ns, who)] for ns in (old, new))
    untold = [who for who in in_old + in_new if not told[who]]
finish(
    bool(untold),
    f"the revoked keys of {in_old} bid in the old lot, and of {in_new} in the new; these callers got an error: {[w for w in told if told[w]]}",
)
