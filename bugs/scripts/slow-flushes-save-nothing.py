"""Every flush of every member takes 2.5 s, and no write gets a number, though each is on all their disks.
With --control a flush takes 1 s."""

import subprocess
import time

from recordkit import CONTROL, main


def scene(net):
    nodes = net.found()
    net.run("ns", "create", "lot")
    delay = f"inject=fdatasync:delay_enter={1000 if CONTROL else 2500}ms"
    for node in nodes:
        command = ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.child.pid), "-e", "trace=fdatasync"]
        net.helpers.append(subprocess.Popen([*command, "-e", delay], stderr=subprocess.DEVNULL))
    time.sleep(1)
    began = time.monotonic()
    writes = [net.command("write", "lot", "a bid", "--node", node.url, "--timeout", "40s") for node in nodes]
    took, saved = time.monotonic() - began, sum(write.returncode == 0 for write in writes)
    if took < 3:
        raise RuntimeError("the flushes were not slowed")
    return saved < len(writes), f"{saved} of {len(writes)} writes were saved, in {took:.0f} s"


main(scene)
