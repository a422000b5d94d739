"""A leader whose fellow members are both dead must stop saying that it is ready, and raise the alert.

KeelwayNoLeader pages on keelway_replicas_leaderless > 0 for 30 s. The committee is idle.
With --control the survivor is a follower.
"""

from fieldkit import *

with Network() as net:
    net.create("quiet")
    leader = net.leader("quiet")
    survivor = next(node for node in net.nodes if (node is leader) != ("--control" in sys.argv))
    time.sleep(5)
    for node in net.nodes:
        if node is not survivor:
            node.stop(signal.SIGKILL)

    def look():
        text = get(f"http://127.0.0.1:{survivor.admin}/metrics")[1]
        leaderless = next(
            line.split()[1] for line in text.split("\n") if line.startswith("keelway_replicas_leaderless ")
        )
        return get(f"{survivor.url}/readyz")[0], int(leaderless)

    began = time.monotonic()
    wait(lambda: look()[0] != 200, 120)
    (ready, leaderless), took = look(), time.monotonic() - began
    wrote = net.text("write", "quiet", "bid", "--timeout", "8s")[0]
finish(
    ready == 200,
    f"{took:.0f} s after 2 of 3 members died, /readyz gave {ready} and replicas_leaderless was {leaderless}; a write then exited {wrote}",
)
