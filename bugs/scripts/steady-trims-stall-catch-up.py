"""A member must catch up, though a namespace that has been busy is trimmed steadily.

While a member is off, a ledger takes 1,900,000 writes, and keeps the last 20,000. Its owner trims one more five times a
second, as a consumer that cleans up behind itself does. The member returns, 150 ms from the others, and must have caught
up within 60 s. With --control every one of those trims names the same floor as the first.
"""

from itertools import count

from distancekit import *

PAST, KEPT = 1_900_000, 20_000


def scene(net):
    far = set()
    leader, member, _ = nodes = found_with_delays(net, far, 0.075)
    committee = net.place(net.run("ns", "create", "ledger")["ns"], nodes)
    member.stop()
    net.command("write", "ledger", "--lines", "--node", leader.url, stdin="b\n" * PAST).check_returncode()

    def keep_trimming():
        for floor in count(PAST - KEPT, 0 if CONTROL else 1):
            net.command("ns", "trim", "ledger", "--below", floor, "--node", leader.url)
            time.sleep(0.15)

    signal.alarm(170)
    threading.Thread(target=keep_trimming, daemon=True).start()
    time.sleep(45)  # The first trim is erased meanwhile.
    far.add(member.host)
    member.start()
    began, applied = time.monotonic(), leader.replica(committee)["applied"]
    while (is_behind := member.replica(committee).get("applied", 0) < applied) and time.monotonic() < began + 60:
        time.sleep(0.2)
    took, copies = time.monotonic() - began, member.log().count("catching up with")
    return (
        is_behind,
        f"after {took:.0f} s and {copies} copies the member {'is behind' if is_behind else 'has caught up'}",
    )


main(scene)
