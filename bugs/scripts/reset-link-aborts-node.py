"""A node aborts when a peer's link is reset just as another of its threads is about to write to that link.

Seven nodes take a light load. Inside this script's own network namespace, iptables answers a few of the packets between them with a
TCP reset, until a node's process ends or the time is up. With --control no link is reset.

The gap is a few instructions wide. So perf stands in for a scheduler that takes the thread off its processor there: a breakpoint at the
start of `Pumping::drop` pauses that one thread for some microseconds, and does nothing else. With --plain there is no perf, and the abort is rare.
A fix that removes that function makes this script exit 2.
"""

from quorumkit import *
import threading, keelway

SECONDS, SHARE = int(os.environ.get("SECONDS_", 40 if CONTROL else 420)), os.environ.get("SHARE", "0.002")
need(
    [line.split(":")[0].strip() for line in open("/proc/net/dev") if ":" in line and int(line.split()[1])]
    in ([], ["lo"]),
    "a network namespace of its own",
)
with cluster(7, members=5) as net:
    lots = [one["ns"] for one in net.ok("ns", "create", "-", stdin="".join(f"lot{i}\n" for i in range(40)))]
    key, done, saved = keelway.Key.load(net.home / "home/keys/me.key"), threading.Event(), [0]

    def load(client, mine):
        while not done.is_set():
            for ns in mine:
                try:
                    client.write(ns, "bid")
                    saved[0] += 1
                except keelway.WriteError:
                    pass

    for at, node in enumerate(net.nodes):
        client = keelway.connect([node.url], net.id, key=key, timeout=3)
        for k in range(3):
            threading.Thread(target=load, args=(client, lots[(3 * at + k) % 20 :: 20]), daemon=True).start()
    if "--plain" not in sys.argv:
        symbols = subprocess.run(["nm", "-C", BIN], capture_output=True, text=True).stdout.splitlines()
        offset = int(
            need(
                [line for line in symbols if "outbox::Pumping as core::ops::drop::Drop" in line],
                "the binary has symbols",
            )[0].split()[0],
            16,
        )
        watchers = []
        for node in net.nodes:
            base = int(
                next(line for line in open(f"/proc/{node.child.pid}/maps") if os.path.realpath(BIN) in line).split("-")[
                    0
                ],
                16,
            )
            points = [word for step in range(4) for word in ("-e", f"mem:{base + offset:#x}:x")]
            watchers.append(
                subprocess.Popen(
                    [
                        "perf",
                        "record",
                        "-q",
                        "-N",
                        "-B",
                        "-c",
                        "1",
                        "-m",
                        "64",
                        *points,
                        "--call-graph",
                        "dwarf,32768",
                        "-o",
                        "/dev/null",
                        "-p",
                        str(node.child.pid),
                    ]
                )
            )
        net.children += watchers
        time.sleep(2)
        need(all(one.poll() is None for one in watchers), "perf is attached")
    if not CONTROL:
        ports = ",".join(str(node.peer) for node in net.nodes)
        need(
            subprocess.run(
                f"iptables -A INPUT -p tcp -m multiport --ports {ports} -m statistic --mode random --probability {SHARE} "
                "-j REJECT --reject-with tcp-reset".split()
            ).returncode
            == 0,
            "iptables",
        )
    began = now()
    dead = wait(lambda: [node for node in net.nodes if not node.alive()], SECONDS)
    took, lost = now() - began, sum(node.log().count("link lost") for node in net.nodes)
    done.set()
    for node in dead:
        lines = node.log().splitlines()
        print(
            node.name,
            "exited",
            node.child.returncode,
            *[" / ".join(lines[at : at + 2]) for at, line in enumerate(lines) if "panicked" in line],
        )
print(
    ("FAULT: " if dead else "ok: ")
    + f"{len(dead)} nodes ended by themselves, after {took:.0f} s, {lost} lost links and {saved[0]} saved writes",
    flush=True,
)
os._exit(1 if dead else 0)
