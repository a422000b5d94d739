"""With ten million trims in a queue, a node that is capped at 1 GiB must still do all its work.

Steps: a queue has 10,000,000 jobs, and is trimmed after each, while one of its three members is down. All nodes are capped
throughout. That member then copies the queue. Each node is restarted, a job is written and read, and that member is backed up.
Meanwhile a neighbour in the same committee is written 20 times a second, and no such write may wait 2 s.
With --control the queue is trimmed after every 1,000th job.

Cause: as in trims-make-waking-unbounded.
"""

from trimkit import *

JOBS, CAP_MIB, LONGEST_WAIT_S = 10_000_000, 1024, 2
peaks: list[int] = []


def start(node: Node) -> None:
    node.start() or finish(True, f"{node.name} does not start: {last_line(node)}")
    cap(node.child, CAP_MIB, peaks)


def is_level(node: Node) -> bool:
    """Whether it has applied all that the others had a moment ago."""
    ahead = max(seat["applied"] for other in node.net.nodes for seat in seats(other))
    time.sleep(0.5)
    return any(seat["applied"] >= ahead and not seat["gated"] for seat in seats(node))


def timed(what: str, *args: object) -> str:
    began = now()
    code, out, why = net.text(*args, limit=200)
    code and finish(True, f"{what} exits {code} after {now() - began:.0f} s: {why[-200:]}")
    took[what] = max(took.get(what, 0), now() - began)
    return out


with Net() as net:
    for node in net.nodes:
        cap(node.child, CAP_MIB, peaks)
    neighbour, away, took = bytes.fromhex(net.create("neighbour")), net.nodes[2], {}
    away.stop()
    trimmed_queue(net, JOBS, 1000 if CONTROL else 1)
    key = FastKey(owner_seed(net))

    def probe(node: Node) -> stresslib.Probe:
        return stresslib.Probe(node.client, lambda: key.write(neighbour, stresslib.data(b"bid")))

    bids, began = [probe(net.nodes[0])], now()
    start(away)
    wait(lambda: is_level(away), 150) or finish(True, f"the member has not caught up: {last_line(away)}")
    took["the copy"] = now() - began
    for node, other in zip(net.nodes, net.nodes[1:] + net.nodes[:1]):
        node.alive() or finish(True, f"{node.name} has ended: {last_line(node)}")
        bids[-1].stop()
        bids.append(probe(other))
        began = now()
        node.stop()
        start(node)
        wait(lambda: is_level(node), 60) or finish(True, f"{node.name} has not come back: {last_line(node)}")
        took["a restart"] = max(took.get("a restart", 0), now() - began)
    timed("a write", "write", "queue", "one more")
    "one more" in timed("a read", "read", "queue") or finish(True, "the job is not read")
    timed("a backup", "node", "backup", "all.kwb", "--config", away.config)
    bids[-1].stop()
    all(node.alive() for node in net.nodes) or finish(True, "a node has ended")
    seen = [one for probe in bids for one in probe.seen]
    unsaved, slowest = sum(word != "saved" for _, word, _ in seen), max(wait for _, _, wait in seen)
    finish(
        unsaved > 0 or slowest >= LONGEST_WAIT_S,
        ", ".join(f"{what} took {seconds:.2f} s" for what, seconds in took.items())
        + f". No node held over {max(peaks)} MiB. Of the neighbour's {len(seen)} writes, "
        f"{unsaved} were not saved, and the slowest took {slowest:.2f} s",
    )
