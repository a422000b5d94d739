"""One restored node gives out numbers by itself, though its committee has three members and the other two are sound.

The network is founded on one node, which is backed up while stopped. Two nodes join, and the committee grows to three.
Later the first node is restored from that backup, without its restart note, and clients write through it.
No link is cut. The other two pause for two seconds as it starts, since it otherwise forks in only about half of the runs.
With --control the backup is made after the committee has grown.
"""

import threading

from quorumkit import *

FAST = 'review_every = "1s"'  # Only to shorten the wait for the committee to grow.
with cluster(1, FAST) as net:
    (first,) = net.nodes
    ns = net.create("orders", "--public")
    net.ok("write", "orders", "one")

    def make_backup():
        first.stop(), back_up(first), need(first.start(), "the restart")

    if not CONTROL:
        make_backup()
    b, c = add_node(net, FAST), add_node(net, FAST)
    grown = lambda node: any(len(s["members"]) == 3 and not s["outgoing"] for s in seats(node).values())
    need(wait(lambda: all(map(grown, net.nodes)), 60), "the committee grows to three")
    time.sleep(2)
    if CONTROL:
        make_backup()
    told = {"two": net.ok("write", "orders", "two", "--receipt", "two.receipt")[0]["seq"]}
    first.stop(), restore(first)
    told["three"] = net.ok("write", "orders", "three", "--node", b.url)[0]["seq"]
    for node in b, c:
        node.child.send_signal(signal.SIGSTOP)
    threading.Timer(2, lambda: [node.child.send_signal(signal.SIGCONT) for node in (b, c)]).start()
    first.start()  # It may also refuse to start on a copy, or wait for the others.
    for number in range(7):
        data = f"after {5 * number} s"
        code, lines, _ = net.run("write", "orders", data, "--node", first.url, "--receipt", f"late{number}.receipt")
        if code == 0:
            told[data] = lines[0]["seq"]
        time.sleep(5 * (number < 6))

    def read(node):
        code, entries, _ = net.run("read", "orders", "--node", node.url)
        return code == 0, {e["seq"]: e.get("data") for e in entries if "seq" in e}

    (_, earlier), (is_whole, its_log), (_, log) = read(b), read(first), read(b)
    need(log, "the final read")
    print("told:", told)
    print(f"through {b.name}:", log)
    print(f"through {first.name}:", its_log)
    print("verify of each receipt exits:", [net.text("verify", name)[0] for name in ("two.receipt", "late0.receipt")])
    code, out, _ = net.text("status", "--node", b.url)
    print(f"status exits {code}:", " / ".join(out.strip().splitlines()))
    lost = {data: seq for data, seq in told.items() if log.get(seq) != data}
    # The command line sometimes finds the other nodes by itself. Then nothing is lost, and the restored node's reads are still old.
    is_old = (is_whole and len(its_log) < len(earlier)) or any(log.get(seq) != data for seq, data in its_log.items())
finish(
    lost or is_old,
    f"a read through the restored node differs: {is_old}; saved writes that the committee's log lacks at their number: {lost or 'none'}",
)
