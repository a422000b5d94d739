"""A removed operator's ticket that was not an app's first must stay void through a recovery.

An app's first ticket allows 200 KB. Another operator, whose key sorts lower, gives it 10 GiB, and the stewards remove that
operator. The app is then held to 200 KB. Two disks of three are lost, and the stewards recover everything, the removal too.
The app must still be held to 200 KB. With --control the removed operator's key sorts higher.
"""

from decreekit import *

LIMIT = 200_000


def flood(net: Network) -> int:
    """The bytes that are saved of a megabyte."""
    _, results, _ = net.run("write", "orders", "--lines", stdin=("x" * 10_000 + "\n") * 100)
    return 10_000 * sum(result["outcome"] == "saved" for result in results)


with Network(3, ("--members", "3")) as net:
    keys = {name: net.key(name) for name in ("one", "two")}
    removed, host = sorted(keys, key=keys.get, reverse=CONTROL)
    for operator, size, name in ((host, f"{LIMIT}B", "orders"), (removed, "10GiB", "more")):
        net.ok("operator", "admit", operator, "--key", "steward")
        net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", operator, "--max-size", size)[0]["ticket"])
        wait(lambda name=name: net.text("ns", "create", name)[0] == 0, 20) or setup_failed("no creation")
    net.ok("operator", "remove", removed, "--key", "steward")
    time.sleep(3)
    (before := flood(net)) <= LIMIT or setup_failed("the limit does not hold before the recovery")
    time.sleep(2)
    cut_power(lost := net.nodes[1:])
    power_on(lost, on_new_disks=lost)
    must_recover(net, nightly(net, net.nodes[:1]), resume=["orders"])
    keys[removed] in str(net.ok("operator", "list")) and setup_failed("the recovery lost the removal")
    lead(net, lost[0])
    after = flood(net)
finish(
    before + after > LIMIT,
    f"under a limit of {LIMIT} bytes, {before} are saved before the recovery and {after} after it",
)
