"""A recovery must keep a lone write whose commit the survivor had written and not yet flushed.

The promise: "a recovery loses whatever no survivor or backup holds" (README.md), and so nothing that a survivor does hold.

The steps: one write is saved in a resting namespace, and every node is killed a moment later. On the survivor, all that follows
the last flush is then overwritten with zeros, as a power cut may leave it. Its restart note says where that flush ended. The
others lose their disks. It passes if the write has its number once the owner has resumed.
With --control no byte is lost, and the frozen log must have the write already.

It guards `Notices` (crates/member/src/storage/notices.rs), which lets the commit of such a write wait for a later flush.
"""

import struct

from decreekit import *

SEGMENT_BITS = 26


def lose_unflushed_bytes(node):
    """Returns whether there were any."""
    (flushed,) = struct.unpack("<24xQ", next(node.notes.glob("**/*.journal")).read_bytes())
    segment = node.folder / f"data/journal/{flushed >> SEGMENT_BITS:010x}.segment"
    with segment.open("r+b") as file:
        file.seek(flushed % (1 << SEGMENT_BITS))
        rest = file.read()
        file.seek(-len(rest), os.SEEK_END)
        CONTROL or file.write(bytes(len(rest)))
    return any(rest)


def attempt():
    with Network(3, THREE, STILL) as net:
        ns = net.create("orders")
        net.ok("write", ns, "first")
        survivor = next(node for node in net.nodes if node is not net.leader("orders"))
        time.sleep(12)
        seq = net.ok("write", ns, "last")[0]["seq"]
        time.sleep(0.05)
        for node in net.nodes:
            node.child.kill()
            node.child.wait()
        if not lose_unflushed_bytes(survivor):
            return
        cut_power(net.nodes)
        power_on(net.nodes, on_new_disks=[node for node in net.nodes if node is not survivor])
        must_recover(net, nightly(net, [survivor]), resume=[] if CONTROL else [ns])
        there = next((entry.get("data") for entry in net.ok("read", ns) if entry["seq"] == seq), None)
        finish(there != "last", f"the write was saved at {seq}, which now holds {there!r}")


for _ in range(5):
    attempt()
setup_failed("each time, the survivor had flushed all that it had written")
