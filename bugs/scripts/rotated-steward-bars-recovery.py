"""`operator rotate` of a key that is also a steward's stops halfway, and no later recovery of the roster can then be applied.

Promises: the stewards replace lost committees with `recover plan` and `recover apply` (docs/recovery.md), and "a replaced key
of a node or an operator stays replaced, also through a recovery" (docs/guarantees.md). Nothing forbids one key to be both.

Steps: the operator of n1 is also the steward. The nightly backups are taken, and it runs `operator rotate`. Then the roster's
members lose their disks, and the steward recovers from the backups. It passes if `apply` ends and every namespace can be read.
With --control the steward has a key of its own.

Cause: `check_succession` (crates/keelway/src/commands/operate/rotate.rs) lets the first two entries land, although the third
can never revoke an owner. The second lasts, so `lasting::repeat` (crates/recover/src/plan/lasting.rs) puts all three in each
plan. `Sockets::submit` takes the roster's `not_entitled` for silence, so `apply` blames the roster's committee, and stops
before it seeds the others."""

from decreekit import *

with Network(5, THREE, STILL) as net:
    steward = "steward" if CONTROL else "op-n1"
    CONTROL or net.ok("ns", "rotate", net.id, steward, "--key", "steward")
    names = [f"lot{number}" for number in range(12)]
    saved = {name: net.create(name) and save(net, "bid", 2, name) for name in names}
    files = nightly(net, net.nodes)
    net.key("next")
    rotation = net.text("operator", "rotate", "op-n1", "next", "--key", steward)[0]
    time.sleep(12)
    members = net.ok("ns", "show", net.id)[0]["members"]
    lost = [node for node in net.nodes if node.name in members]
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    files += nightly(net, [node for node in net.nodes if node not in lost], "now")
    code, _, why = make_plan(net, files)
    code and setup_failed(f"`recover plan` exits {code}: {why}")
    net.ok("sign", "plan", "--key", steward)
    code, _, why = net.text("recover", "apply", "plan", "--timeout", "8s")
    down = [name for name in names if net.text("read", name, "--timeout", "8s" if code == 0 else "2s")[0]]
    finish(
        bool(code or down),
        f"the rotation exits {rotation}, `apply` exits {code}, and {len(down)} of 12 namespaces cannot be read: {last(why)[:90]}",
    )
