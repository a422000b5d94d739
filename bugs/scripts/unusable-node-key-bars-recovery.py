"""One record from any operator makes every recovery of the roster fail, and leaves the other lost committees down.

Promises: the stewards replace lost committees with `recover plan` and `recover apply` (docs/recovery.md), and an operator's
records concern only its own nodes (docs/operators.md).

Steps: after the nightly backups, the operator of a seatless node writes a `NodeKey` record to the roster with `keelway write`.
Its new key is all zeros. Then the roster's members lose their disks, and the steward recovers. It passes if `apply` ends and
every namespace can be read. With --control the record names a sound key.

Cause: `Roster::check` (crates/roster/src/fold.rs) takes a new key that no grant may name. The record lasts on every node, so
`lasting::repeat` (crates/recover/src/plan/lasting.rs) puts a grant to that key in each plan. The roster refuses the grant as
malformed, and `apply` stops before it records the decree or seeds the other committees."""

import struct

from decreekit import *

NODE_KEY = 11

with Network(5, THREE, STILL) as net:
    spare = join(net, "spare", drained=True)
    names = [f"lot{number}" for number in range(12)]
    saved = {name: net.create(name) and save(net, "bid", 2, name) for name in names}
    files = nightly(net, net.nodes)
    new, url = bytes.fromhex(net.key("next")) if CONTROL else bytes(32), spare.url.encode()
    record = bytes([NODE_KEY, 0]) + bytes.fromhex(key_of(spare)) + b"\0" + new + struct.pack("<I", len(url)) + url
    write = net.spawn("write", net.id, "--key", spare.operator, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    write.communicate(record)
    time.sleep(12)
    members = net.ok("ns", "show", net.id)[0]["members"]
    lost = [node for node in net.nodes if node.name in members]
    cut_power([*lost, spare])
    power_on(lost, on_new_disks=lost)
    files += nightly(net, [node for node in running(net) if node not in lost], "now")
    code, _, why = make_plan(net, files, "--lost", key_of(spare), "--lost-silent")
    code and finish(True, f"`recover plan` exits {code}: {why}")
    net.ok("sign", "plan", "--key", "steward")
    code, _, why = net.text("recover", "apply", "plan", "--timeout", "8s")
    down = [name for name in names if net.text("read", name, "--timeout", "8s" if code == 0 else "2s")[0]]
    finish(
        bool(code or down), f"`apply` exits {code}, and {len(down)} of 12 namespaces cannot be read: {last(why)[:120]}"
    )
