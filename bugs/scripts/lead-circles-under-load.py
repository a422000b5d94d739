"""Under one steady writer on equal links, the lead must come to rest.

Five nodes on one host, each able to send 100 Mbit/s to its peers. `write --lines` sends as fast as it is let,
and whenever the lead has rested for 10 s the leader is asked to hand over. Four unasked changes in a row are a fault.
With --control the links are not limited, and the writer keeps to the same 7,000 lines a second.
"""

from hostkit import *

with Network(5) as net:
    net.create("import")
    if not CONTROL:
        shape({node: 100 for node in net.nodes})
    time.sleep(3)
    writer = net.spawn("write", "import", "--lines", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    results = collect(writer.stdout)

    def feed():
        try:
            for _ in range(20_000):
                writer.stdin.write((b"a" * 200 + b"\n") * 140)
                time.sleep(0.02 if CONTROL else 0)
        except OSError:
            pass

    def causes():
        found = {}
        for node in net.nodes:
            for kind in node.status()["leader_changes"].values():
                for cause, count in kind.items():
                    found[cause] = found.get(cause, 0) + count
        return found

    def hand_over():
        for _ in range(20):
            leader = max(net.nodes, key=lambda node: node.metric("replicas_leading"))
            token = (leader.folder / "data/admin.token").read_text().strip()
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            try:
                return HTTP.open(
                    urllib.request.Request(
                        f"http://127.0.0.1:{leader.admin}/transfer", b'{"committee": "00/0"}', headers
                    )
                )
            except urllib.error.HTTPError:
                time.sleep(0.2)

    # The longest run of changes with no 10 s of rest between them.
    background(feed)
    began = changed_at = time.monotonic()
    seen, run, longest = sum(causes().values()), 0, 0
    while time.monotonic() - began < 140 and longest < 4:
        time.sleep(0.5)
        now = sum(causes().values())
        if now > seen:
            run, seen, changed_at = run + now - seen, now, time.monotonic()
            longest = max(longest, run)
        elif time.monotonic() - changed_at > 10:
            hand_over()
            run, changed_at = -1, time.monotonic()
    changes = causes()
    if writer.poll() is not None:
        print(f"setup failed: the writer ended: {results[-1:]}")
        sys.exit(2)
finish(
    longest >= 4,
    f"under steady load the lead moved by itself {longest} times in a row, never resting 10 s; all changes: {changes}",
)
