"""Former members that were stopped soon after their move, and are restored in place, do not know that they are copies.

Three founders are backed up as docs/storage.md allows, from an atomic snapshot. They are drained, and stopped once
`node drain --wait` returns. Later their files are put back into the same folders, as `rsync -a --delete` does, and they
start without their notes and out of reach of the present members. With --control they run 6 s longer before they stop.
"""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from recordkit import CONTROL, call, main, until


def scene(net):
    nodes = net.found(6)
    ns = net.run("ns", "create", "orders", "--public")["ns"]
    old, new = nodes[:3], nodes[3:]
    net.place(ns, old)
    for node in old:
        net.run("profile", "add", "old", "--network", net.id, "--key", "steward", "--node", node.url)
    net.run("profile", "use", "main")
    for node in old:
        node.stop(signal.SIGTERM)
    for node in old:
        node.start()
    began = time.monotonic()
    net.run("write", "orders", "before the backup")
    time.sleep(2)
    for node in old:
        node.send(signal.SIGSTOP), time.sleep(0.05)
        subprocess.run(["cp", "-a", node.data, node.folder / "backup"], check=True)
        node.send(signal.SIGCONT)

    time.sleep(5.3 - (time.monotonic() - began) % 5)  # A node looks at its seats every 5 s from its start.
    began = time.monotonic()

    def drain(node):
        net.run("node", "drain", node.name, "--wait", "--key", f"op{node.name[1:]}", "--timeout", "30s")

    list(ThreadPoolExecutor().map(drain, old))
    print(f"the drains took {time.monotonic() - began:.1f} s")
    time.sleep(6 * CONTROL)
    for node in old:
        node.stop(signal.SIGTERM)
    real = net.run("write", "orders", "the real entry", "--receipt", "real.receipt", "--node", new[0].url)["seq"]

    net.cut(old, new)
    for node in old:
        for path in list(node.data.rglob("*")):
            if not (node.folder / "backup" / path.relative_to(node.data)).exists():
                path.unlink()
        subprocess.run(["cp", "-a", f"{node.folder}/backup/.", node.data], check=True)
        node.lose_notes()
    for node in old:
        node.start()
    time.sleep(6)
    print("known to be copies:", [[seat["copied"] for seat in node.status()["replicas"]] for node in old])
    # The client would else find the present members through the roster.
    rules = "".join(f"-A INPUT -p tcp --dport {node.port} -j REJECT --reject-with tcp-reset\n" for node in new)
    net.cut(old, new, more=rules)
    done = net.command(
        "write", "orders", "after the restore", "--receipt", "second.receipt", "--profile", "old", "--json"
    )
    second = json.loads(done.stdout)["seq"] if done.returncode == 0 else None
    net.cut()
    verify = [net.command("verify", file).returncode for file in ("real.receipt", "second.receipt")]
    kept = until("a read", lambda: call(new[0].port, f"/v1/ns/{ns}/entries")[1].get("entries"))
    return (
        second is not None,
        f"{'FAULT' if second else 'ok'}: one write was saved at {real}, and a later one at {second}; "
        f"verify exits {verify}; the present members hold {len(kept)} entries",
    )


main(scene)
