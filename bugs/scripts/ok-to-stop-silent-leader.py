"""The leader's client port stops answering, so its operator asks whether it may be restarted. Another member is cut off from its peers.

All nodes run this release, with default settings. With --control the leader's client port answers.
"""

from operatorkit import *

with Network() as net:
    leader = net.leader(net.create("orders"))
    sound, cut = [node for node in net.nodes if node is not leader]
    cut.stop()
    # Its dials cannot be bound, and nobody dials the port on which it listens.
    cut.config.write_text(cut.config.read_text().replace("[peers]\n", '[peers]\ndial_from = "::1"\n'))
    cut.start("--peers-listen", f"127.0.0.1:{free_port()}") or setup_failed(cut.log()[-300:])
    if not CONTROL:
        rule = [
            "iptables",
            "-A",
            "INPUT",
            "-p",
            "tcp",
            "--dport",
            str(leader.client),
            "-j",
            "REJECT",
            "--reject-with",
            "tcp-reset",
        ]
        subprocess.run(rule).returncode and setup_failed("no iptables")
    net.ok("write", "orders", "first", "--node", sound.url)
    any(one["leads"] for one in leader.status()["replicas"]) or setup_failed("the lead has moved")
    answers = [net.text("node", "ok-to-stop", leader.name, "--node", sound.url)[:2] for _ in range(3)]
    print(*answers, sep="\n")
    approved = sum(code == 0 for code, _ in answers)
    leader.stop()
    write = net.run("write", "orders", "last", "--node", sound.url)[0]
finish(approved and write, f"`ok-to-stop` approved {approved} of 3 times; after that stop a write exits {write}")
