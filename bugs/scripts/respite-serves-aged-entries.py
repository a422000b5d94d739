"""A namespace keeps its entries for 2 s, and gets one every 2 ms. Its earliest entry is read again and again, and the log is then
exported. No read may get an entry that had aged out when the read began."""

import json
import subprocess
import threading
import time

from recordkit import main

AGE_S, READS = 2, 20
# A majority's time trails the host's a little.
TRAIL_S = 0.1


def lateness(net) -> float:
    began = time.time()
    read = net.command("read", "brief", "--json")
    if read.returncode:
        raise RuntimeError(f"the read failed: {read.stdout[-200:]}{read.stderr}")
    time.sleep(0.2)
    return began - json.loads(read.stdout.splitlines()[0])["time"] / 1000 - AGE_S


def scene(net) -> tuple[bool, str]:
    net.found()
    net.run("ns", "create", "brief", "--max-age", f"{AGE_S}s")
    command, done = [net.binary, "write", "brief", "--lines"], threading.Event()

    def write() -> None:
        with subprocess.Popen(command, env=net.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0) as it:
            while not done.wait(0.002):
                it.stdin.write(b"secret\n")

    threading.Thread(target=write, daemon=True).start()
    time.sleep(AGE_S + 1)
    latest = max(lateness(net) for _ in range(READS))
    net.run("export", "brief", "--out", "brief.export")
    net.run("verify", "brief.export")
    done.set()
    return latest > TRAIL_S, f"the oldest entry that a read got was {latest:.3f} s past its age"


main(scene)
