"""Lost nodes that were retired must save nothing when they return, even if the others have new addresses by then.

Two of a committee's three members are killed, named lost, replaced and retired. The other nodes then take new peer
addresses, one at a time. Both lost processes start again with no link down. Ten reviews later a client writes through
them. With --control they are not retired.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    join(net, "n4"), join(net, "n5")
    lost, rest = net.nodes[:2], net.nodes[2:]
    net.create("orders")
    save(net, "before", 3)
    time.sleep(6)
    for node in lost:
        node.stop(signal.SIGKILL)
    recover(net, "orders", lost=lost)
    saved = save(net, "in the new era", 3)
    for node in [] if CONTROL else lost:
        net.ok("node", "retire", node.name, "--key", f"op-{node.name}")

    for node in rest:
        node.stop()
        node.peer = free_port()
        node.init()
        node.start() or setup_failed(f"{node.name} did not start at its new address")
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}", "--timeout", "30s")
    saved |= save(net, "at the new addresses", 3)
    time.sleep(10)

    for node in lost:
        node.start()
    time.sleep(20)
    again = {seq: text for text in "abc" if (seq := write_at(net, lost[0], text))}
    log = read_at(net, rest[0], seconds=20) or {}
    saved.items() <= log.items() or finish(True, f"the new era's writes {saved} are not all in its log {log}")
    gone = [seq for seq, text in again.items() if log.get(seq) != text]
finish(
    bool(gone),
    f"the new era saved {list(saved)}; ten reviews after the lost nodes returned, they saved {list(again)}, "
    f"of which {len(gone)} are not in the log",
)
