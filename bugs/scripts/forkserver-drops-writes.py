"""A `forkserver` worker whose module connects at import exits 0 without waiting for its open writes, and prints nothing.

`forkserver` is the default start method from Python 3.14 on Linux. --control runs the same two files with `spawn`.
"""

from fieldkit import *

method = "spawn" if "--control" in sys.argv else "forkserver"
python_sdk()
with Network() as net:
    net.create("lot")
    (net.home / "bidding.py").write_text(f'''
import keelway
client = keelway.connect("{net.nodes[0].url}", "{net.id}", key=keelway.Key.load("home/keys/me.key"))

def place_bids():
    writer = client.writer("lot")
    for number in range(1000):
        writer.write(f"bid {{number}}")
''')
    (net.home / "main.py").write_text(f'''
import multiprocessing
if __name__ == "__main__":
    import bidding
    worker = multiprocessing.get_context("{method}").Process(target=bidding.place_bids)
    worker.start()
    worker.join()
    raise SystemExit(worker.exitcode)
''')
    done = subprocess.run([sys.executable, "main.py"], cwd=net.home, capture_output=True, text=True, timeout=90)
    time.sleep(2)
    saved = len(payloads(net, "lot"))
    finish(
        saved < 1000 and done.returncode == 0 and not done.stderr,
        f"a {method} worker wrote 1000 bids and exited {done.returncode} with standard error {done.stderr[-200:]!r}; the log holds {saved}",
    )
