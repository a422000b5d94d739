"""A Python object that writes its last entries in `__del__` at the end of the program meets a Rust panic, and the process exits 0 without them.

--control deletes the object before the end.
"""

from fieldkit import *

control = "--control" in sys.argv
python_sdk()
PROGRAM = r"""
import sys, keelway
url, network, keyfile, ns, how, control = sys.argv[1:]
class Batch:
    def __init__(self):
        self.client = keelway.connect(url, network, key=keelway.Key.load(keyfile))
        self.writer, self.bids, self.how, self.ns = self.client.writer(ns), [f"bid {n}" for n in range(10)], how, ns
    def __del__(self):
        for bid in self.bids:
            self.writer.write(bid) if self.how == "writer" else self.client.write(self.ns, bid)
batch = Batch()
if control == "True":
    del batch
"""
with Network() as net:
    runs = {}
    for how in ("writer", "call"):
        ns = net.create(how)
        done = subprocess.run(
            [
                sys.executable,
                "-c",
                PROGRAM,
                net.nodes[0].url,
                net.id,
                net.home / "home/keys/me.key",
                ns,
                how,
                str(control),
            ],
            capture_output=True,
            text=True,
            timeout=60,
            env={**os.environ, "RUST_BACKTRACE": "1"},
        )
        print(done.stderr.replace("Traceback", "Trace"))
        time.sleep(0.5)
        runs[how] = (done.returncode, "panicked" in done.stderr, len(payloads(net, how)))
    finish(
        any(code == 0 and saved < 10 for code, _, saved in runs.values()), f"status, panic and bids saved of 10: {runs}"
    )
