"""A catalog's revocation that TypeScript's outbox sends after a restart must reach the app's lots, or not count as saved.

The promise: a plain `revoke` in the catalog is followed by `app sync`, in every client (docs/rooms.md). After a restart, `connect`
sends what is left in the outbox, and `client.recovered` has the outcomes (docs/typescript.md).

The steps: a server with a store calls `client.revoke` on a catalog while its link is dead, and is killed. It starts again, and
awaits `client.recovered`. If that says `saved`, the key must not bid in the lot. With --control the link stays up.

The cause: only `Client.swept` (sdk/typescript/src/client.ts) sweeps, and `recover` sends the outbox's writes past it. The write also
leaves the outbox as soon as the catalog has it, so a restart during the sweep leaves no trace of the call.
"""

from catalogkit import *

with Network() as net:
    cheat, house = net.key("cheat"), net.create("house")
    lot = net.create("lot", "--app", "house", "--open")
    cut, store = threading.Event(), net.home / "store"
    relay = Relay(net.nodes[0].client, mute=lambda _: cut.is_set())
    options = f'discover: false, store: files.folderStore("{store}")'
    body = f"""console.log("connected"); await new Promise((go) => process.stdin.once("data", go));
        console.log((await client.revoke("{house}", ["{cheat}"], {{ timeoutMs: 60000 }})).outcome);"""
    first = node_program(net, [relay.url], body, options)
    first.stdout.readline()
    CONTROL or cut.set()
    print(file=first.stdin, flush=True)
    time.sleep(3)
    first.kill(), first.wait(), relay.drop()
    body = """const all = await Promise.all(client.recovered.map((one) => one.written));
        console.log(JSON.stringify(all.map((one) => one.outcome))); await sleep(2000); process.exit(0);"""
    told = json.loads(node_program(net, [net.nodes[0].url], body, options).communicate(timeout=60)[0])
    CONTROL or told or setup_failed("the outbox was empty")
    bids = writes(net, lot, "cheat")
finish(bids and told == ["saved"], f"the outbox gives {told}; the revoked key's bid is saved: {bids}")
