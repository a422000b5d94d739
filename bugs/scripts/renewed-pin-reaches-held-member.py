"""A namespace is pinned to n1, n2 and n3. An operator sets `version = 1` on a follower and restarts it. Half a second later `ns move` swaps the other
follower for n4. The committee must keep to entries that all its members know. With --control the move comes 25 s later."""

from operatorkit import *

with Network(3) as net:
    net.create("lot")
    net.ok("ns", "move", "lot", "--to", "n1,n2,n3", "--config", configs(net))
    join(net, "n4")
    time.sleep(25)
    leader = net.leader("lot")
    held = next(node for node in net.nodes[:3] if node is not leader)
    held.stop()
    held.config.write_text("version = 1\n" + held.config.read_text())
    held.start() or setup_failed("it did not start")
    time.sleep(25 if CONTROL else 0.5)
    "rejected a batch" in held.log() and setup_failed("it rejected a batch before the move")
    moved = net.text(
        "ns", "move", "lot", "--to", f"{leader.name},{held.name},n4", "--config", configs(net), "--timeout", "20s"
    )
    time.sleep(30)
    wrote = net.text("write", "lot", "a bid", "--timeout", "10s")
    unfit, rejected = net.run("status")[1][0]["unfit"], held.log().count("rejected a batch")
finish(
    unfit or rejected,
    f"the move gave {moved}, and a write {wrote}. {held.name} has rejected {rejected} batches, and status says {unfit}",
)
