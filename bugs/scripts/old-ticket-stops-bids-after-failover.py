"""An app outgrows its ticket, gets a larger one and repeats `ns create`, as limits.md says. Bids go on. One follower was being
restarted at that moment, and later takes the lead. Do bids still go on? In the control it was running."""

from rightskit import *

with Network(tickets=True) as net:

    def ticket(size):
        return net.text("ticket", "issue", "owner", "--key", "op-node1", "--max-size", size).stdout.decode().strip()

    def bid(size=400_000):
        return Socket(net.nodes[0].port).submit(Key().write(ns, data(bytes(size))))[0]

    ns = net.create("lot", "--open", "--ticket", ticket("1MiB"))
    assert [bid() for _ in range(3)] == ["saved", "saved", "over_quota"]
    away = net.roles(ns)[-1]
    CONTROL or away.stop(signal.SIGTERM)
    net.ok("ns", "create", "lot", "--ticket", ticket("10GiB"))
    CONTROL or (away.start(), away.wait_ready())
    assert [bid() for _ in range(3)] == ["saved"] * 3
    time.sleep(12)
    assert make_leader(net, away)
    later = []
    for _ in range(10):
        later.append(bid(10))
        time.sleep(1)
done(
    "over_quota" in later,
    f"2 MB used of a ticket for 10 GiB; under the new leader {later.count('over_quota')} of 10 small bids, "
    "a second apart, are over_quota",
)
