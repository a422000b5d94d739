"""All three disks are full. A follower that has stored every entry is killed just after the last, misses one revocation, and returns after the
others have been restarted in turn. It is left behind as too full, so when another member stops, nothing can be read, revoked or trimmed.
With --control it is stopped with SIGTERM, and catches up."""

from recordkit import *


def scene(net):
    first, member, other = nodes = net.found(small_disks=True)
    ns = net.run("ns", "create", "lot")["ns"]
    committee = net.place(ns, nodes)
    for name in "alice", "bob":
        net.run("key", "new", name), net.run("grant", "lot", name)
    net.command("write", "lot", "--lines", stdin="a bid\n" * 100).check_returncode()
    for node in nodes:
        node.leave_free(200)
    until("it has all", lambda: member.replica(committee)["applied"] == first.replica(committee)["applied"])
    had = member.replica(committee)["applied"]

    member.stop(signal.SIGTERM if CONTROL else signal.SIGKILL)
    net.run("revoke", "lot", "alice")
    time.sleep(1)
    for node in other, first:
        node.stop(signal.SIGTERM), node.start()
        until("there is a leader", lambda: net.command("ns", "show", "lot").returncode == 0)
    member.start()
    time.sleep(10)
    seat = member.replica(committee)

    other.stop()
    asks = ("read", "lot"), ("revoke", "lot", "bob"), ("ns", "trim", "lot", "--below", 50)
    codes = [net.command(*ask, "--timeout", "10s").returncode for ask in asks]
    return any(codes), (
        f"the member had applied {had} batches, and after its return {seat['applied']}, with too_full {seat['too_full']}; "
        f"with two of three up, a read, a revocation and a trim exit {codes}"
    )


main(scene)
