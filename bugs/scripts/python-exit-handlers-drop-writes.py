"""A Python writer's writes that are made while the process exits (by logging's own flush of a buffered handler) are dropped in
silence, with exit 0, if the node in use does not answer just then.
 --control flushes the handler before the program ends."""

from recordkit import *

PROGRAM = """
import logging, logging.handlers, os, signal, sys
import keelway

client = keelway.connect(sys.argv[1].split(), sys.argv[2], key=keelway.Key.load(sys.argv[3]))
writer = client.writer(sys.argv[4])

class Audit(logging.Handler):
    taken = 0
    def emit(self, record):
        writer.write(self.format(record))
        self.taken += 1
    def close(self):
        print(self.taken)

buffered = logging.handlers.MemoryHandler(10_000, target=(audit := Audit()))
logging.getLogger().addHandler(buffered)
for number in range(200):
    logging.warning("order %d", number)
os.kill(int(sys.argv[6]), signal.SIGSTOP)  # The fault: the node in use freezes.
if sys.argv[5] == "control":
    buffered.flush()
"""


def scene(net):
    nodes, rows = net.found(), []
    for run in range(3):
        net.run("ns", "create", lot := f"audit{run}")
        done = subprocess.run(
            [
                sys.executable,
                "-c",
                PROGRAM,
                " ".join(node.url for node in nodes),
                net.id,
                net.folder / "home/keys/steward.key",
                lot,
                "control" if CONTROL else "exit",
                str(nodes[0].child.pid),
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
        nodes[0].stop(), nodes[0].start(), time.sleep(2)
        saved = len(net.command("read", lot, "--raw").stdout.splitlines())
        rows.append((int(done.stdout), saved, done.returncode, done.stderr))
        print(rows[-1])
    silent = [row for row in rows if row[1] < row[0] and not row[3]]
    return (
        bool(silent),
        f"in {len(silent)} of {len(rows)} runs, writes were lost with nothing on standard error: (taken, saved, exit) = {[row[:3] for row in rows]}",
    )


main(scene)
