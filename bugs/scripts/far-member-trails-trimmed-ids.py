"""A member 700 ms from the others copies a namespace's trimmed entries more slowly than an auction writes them, 40,000 a second.
Their IDs come one page, about 18,000, for each round trip. With --control the member is 20 ms away."""

from concurrent.futures import ThreadPoolExecutor

from distancekit import *

ENTRIES = 1_500_000


def scene(net):
    far = set()
    leader, member, _ = nodes = found_with_delays(net, far, 0.01 if CONTROL else 0.35)
    committee = net.place(net.run("ns", "create", "hot", "--max-size", "1MB")["ns"], nodes)
    member.stop()

    def write(_):
        net.command("write", "hot", "--lines", "--node", leader.url, stdin="b\n" * (ENTRIES // 3)).check_returncode()

    list(ThreadPoolExecutor(3).map(write, range(3)))
    time.sleep(10)
    far.add(member.host)
    member.start()
    began, applied = time.monotonic(), leader.replica(committee)["applied"]
    until("it catches up", lambda: (member.replica(committee) or {}).get("applied", 0) >= applied, 100)
    rate = ENTRIES / (time.monotonic() - began)
    return rate < 40_000, f"the member copied {rate:.0f} trimmed entries a second"


main(scene)
