"""After all faults have ended, a namespace takes no write, since a restored member's catch-up
is refused without end.

A namespace gets its own committee while two members' checkpoints are slow. One reboots, and the other is restored from a
backup. Meanwhile the parent splits above that namespace, and the half moves. With --control the half does not move."""

import shutil
import signal
import time

import keelway
from recordkit import CONTROL, main, until


def scene(net):
    a, b, m, spare = net.found(4)
    client = keelway.connect(a.url, net.id, key=keelway.Key.generate(), timeout=5)
    ns = client.create("lot")
    parent = net.place(ns, [a, b, m])
    m.stop(signal.SIGTERM), shutil.copytree(m.data, m.folder / "backup"), m.start(), until("m is up", m.status)
    client.write(ns, "a saved bid")
    bits = int(parent.split("/")[1]) + 1
    child, half = f"{ns}/256", f"{int(ns[:2], 16) >> 8 - bits << 8 - bits:02x}/{bits}"
    slow = [node.slow_checkpoints(4) for node in (b, m)]
    time.sleep(1)
    a.admin("/carve", {"prefix": child})
    until("a has started the child", lambda: a.replica(child))
    b.send(signal.SIGKILL), slow[0].kill(), b.stop(), b.lose_notes(), b.start()
    until("b has rejoined the parent", lambda: b.replica(parent).get("gated") is False, 3)
    if m.replica(child):
        raise RuntimeError("m's checkpoint was not slow")
    m.send(signal.SIGKILL), slow[1].kill(), m.stop()
    shutil.rmtree(m.data), shutil.copytree(m.folder / "backup", m.data)
    until("the parent has split", lambda: a.replica(half).get("leader") or not a.admin("/carve", {"prefix": half}))
    if not CONTROL:
        net.place(ns[:-1] + "01"[ns[-1] == "0"], [a, b, spare])
    m.start()
    began = time.monotonic()
    while time.monotonic() < began + 65:
        try:
            return (
                False,
                f"ok: a write was saved at {client.write(ns, 'another').seq} after {time.monotonic() - began:.0f} s",
            )
        except keelway.WriteError as error:
            outcome = f"{type(error).__name__} {error.reason}"
    tries = m.log().count(f"catching up with committee {parent}")
    print(net.command("status").stdout)
    return (
        True,
        f"FAULT: all nodes have run for 65 s, and every write is {outcome}. The restored member has begun to catch up {tries} times",
    )


main(scene)
