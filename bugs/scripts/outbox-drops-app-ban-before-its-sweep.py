"""A ban by TypeScript's `app.revoke` must outlast a restart, as one by `client.revoke` does.

The promise: "A ban in an app's catalog stays until its sweep has ended, and the next run sweeps" (docs/typescript.md).

The steps: a server with a store calls `client.app(house).revoke`. Its link goes dead just after the catalog's answer, and it is
killed. It starts again, and awaits `client.recovered`. It passes if the key cannot bid in the lot. --control uses `client.revoke`.

The cause: only `Client.swept` (sdk/typescript/src/client.ts) calls `Outbox.holdFor`. `App.record` sends its change past that, so the
write leaves the outbox as soon as the catalog has it.
"""

from catalogkit import *

with Network() as net:
    cheat, house = net.key("cheat"), net.create("house")
    lot = net.create("lot", "--app", "house", "--open")
    since_ban = []

    def mute(_):
        if len(since_ban) <= 2:
            since_ban.extend(entry for entry in net.ok("read", house) if entry["kind"] == "revoke")
        return len(since_ban) > 2

    relay = Relay(net.nodes[0].client, mute=mute)
    options = f'discover: false, store: files.folderStore("{net.home / "store"}")'
    call = f'revoke("{house}", ["{cheat}"])' if CONTROL else f'app("{house}").revoke(["{cheat}"])'
    first = node_program(net, [relay.url], f"await client.{call};", options)
    wait(lambda: len(since_ban) > 2, 30) or setup_failed("the call did not get that far")
    time.sleep(2)
    first.kill(), first.wait(), relay.drop()
    writes(net, lot, "cheat") or setup_failed("the sweep had ended")
    body = """const all = await Promise.all(client.recovered.map((one) => one.written));
        console.log(JSON.stringify(all.map((one) => one.outcome))); await sleep(2000); process.exit(0);"""
    told = json.loads(node_program(net, [net.nodes[0].url], body, options).communicate(timeout=60)[0])
    bids = writes(net, lot, "cheat")
finish(bids, f"the outbox gives {told}; the banned key's bid is saved: {bids}")
