"""A member that was away never catches up, because its leader overflows their link again and again.

Three nodes, default settings, 200 Mbit/s between them. One is stopped (SIGTERM) while 100 namespaces, each with its own
committee, get one write of 1 MB. It starts again, and nothing more is written. The 100 MB need about 4 s.
With --control the same namespaces share one committee. It needs root, for `tc` in a network namespace of its own.
"""

from concurrent.futures import ThreadPoolExecutor
from quorumkit import *
import keelway

if not os.environ.get("QUORUMKIT_NETNS"):
    need(subprocess.run(["unshare", "-n", "true"]).returncode == 0, "a network namespace")
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "QUORUMKIT_NETNS": "1"})
sh = lambda line: need(subprocess.run(line.split()).returncode == 0, line)
sh("ip link set lo up")

with cluster(3) as net:
    net.create("quiet")
    flags = () if CONTROL else ("--own-committee",)
    ids = [line["ns"] for line in net.ok("ns", "create", "-", *flags, stdin="".join(f"n{i}\n" for i in range(100)))]
    need(wait(lambda: all(len(seats(node)) == (1 if CONTROL else 101) for node in net.nodes), 30), "the committees")
    a = need(leader_of(net, "00/0"), "a leader")
    b, m = (node for node in net.nodes if node is not a)
    time.sleep(1)
    m.stop()
    with keelway.connect([a.url], net.id, key=keelway.Key.load(net.home / "home/keys/me.key")) as client:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda ns: client.write(ns, os.urandom(1_000_000)), ids))

    sh("tc qdisc add dev lo root handle 1: htb default 1")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 40gbit quantum 60000")
    sh("tc class add dev lo parent 1: classid 1:2 htb rate 200mbit quantum 60000")
    for node in net.nodes:
        for end in "sport", "dport":
            sh(f"tc filter add dev lo parent 1: protocol ip u32 match ip {end} {node.peer} 0xffff flowid 1:2")

    need(m.start(), "the restart")
    began = now()

    def behind():
        own = seats(m)
        return sum(own.get(name, {}).get("applied", 0) < seat["applied"] for name, seat in seats(a).items())

    while (left := behind()) and now() < began + 60:
        time.sleep(1)
    took, breaks = now() - began, a.log().count("too far behind")
    b.stop(signal.SIGKILL)
    began = now()
    codes = [net.run("write", "quiet", "x", "--node", a.url, "--timeout", "5s")[0] for _ in range(4)]
    print(f"then the third node dies: 4 small writes to a quiet namespace exit {codes}, in {now() - began:.1f} s")
finish(
    left,
    f"{took:.0f} s after its restart the member is behind in {left} committees; its leader broke their link {breaks} times",
)
