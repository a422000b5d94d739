"""All three disks are full. A follower that has applied every entry is stopped with SIGTERM, misses the deletion of one tiny namespace, and returns
after the others have been restarted in turn. It lacks no data, yet is left behind as too full, so when another member stops, nothing can be read,
revoked or trimmed. With --control it misses a close instead. With --trim it misses a revocation and a trim past that."""

from recordkit import *


def scene(net):
    first, member, other = nodes = net.found(small_disks=True)
    ns = net.run("ns", "create", "lot")["ns"]
    net.run("ns", "create", "old")
    committee = net.place(ns, nodes)
    for name in "alice", "bob":
        net.run("key", "new", name), net.run("grant", "lot", name), net.run("grant", "old", name)
    for name in "lot", "old":
        net.command("write", name, "--lines", stdin="a bid\n" * 100).check_returncode()
    for node in nodes:
        node.leave_free(200)
    until("data is turned away", lambda: "disk_full" in net.command("write", "lot", "x", "--json").stdout)
    time.sleep(7)
    until("it has all", lambda: member.replica(committee)["applied"] == first.replica(committee)["applied"])
    had = member.replica(committee)

    member.stop(signal.SIGTERM)
    if CONTROL:
        net.run("ns", "close", "old")
    elif "--trim" in sys.argv:
        net.run("revoke", "old", "alice"), net.run("ns", "trim", "old", "--below", 105)
    else:
        net.run("ns", "delete", "old", *["--yes"] * ("--yes" in net.command("ns", "delete", "--help").stdout))
    time.sleep(1)
    for node in other, first:
        node.stop(signal.SIGTERM), node.start()
        until("there is a leader", lambda: net.command("ns", "show", "lot").returncode == 0)
    member.start()
    time.sleep(12)
    seat = member.replica(committee)

    other.stop()
    asks = ("read", "lot"), ("revoke", "lot", "bob"), ("ns", "trim", "lot", "--below", 50)
    codes = [net.command(*ask, "--timeout", "8s").returncode for ask in asks]
    return any(codes), (
        f"the member had applied {had['applied']} batches with too_full {had['too_full']}, and after its return {seat['applied']}, with too_full {seat['too_full']}; "
        f"with two of three up, a read, a revocation and a trim exit {codes}"
    )


main(scene)
