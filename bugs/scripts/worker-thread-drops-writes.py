"""A forked `multiprocessing` worker whose thread is the first to connect exits 0, silently, with its writes lost.

The worker's function starts an ordinary thread and returns. The thread prepares for 50 ms, connects, and gives a writer 1,000 bids.
--control has the function join the thread.
"""

from fieldkit import *

control = "--control" in sys.argv
python_sdk()
PROGRAM = r"""
import multiprocessing, sys, threading, time, keelway
url, network, keyfile, ns, control = sys.argv[1:]
def produce():
    time.sleep(0.05)
    writer = keelway.connect(url, network, key=keelway.Key.load(keyfile)).writer(ns)
    for n in range(1000):
        writer.write(f"bid {n}")
    print("taken", flush=True)
def work():
    thread = threading.Thread(target=produce)
    thread.start()
    if control == "True":
        thread.join()
worker = multiprocessing.get_context("fork").Process(target=work)
worker.start()
worker.join()
sys.exit(worker.exitcode)
"""
with Network() as net:
    runs = []
    for n in range(5):
        ns = net.create(f"lot{n}")
        done = subprocess.run(
            [sys.executable, "-c", PROGRAM, net.nodes[0].url, net.id, net.home / "home/keys/me.key", ns, str(control)],
            capture_output=True,
            text=True,
            timeout=60,
        )
        if done.stdout != "taken\n":
            print("setup failed:", done.stderr)
            sys.exit(2)
        time.sleep(0.5)
        runs.append((done.returncode, done.stderr, len(payloads(net, f"lot{n}"))))
    finish(
        any(code == 0 and saved < 1000 for code, _, saved in runs),
        f"status, standard error and bids saved of 1,000: {runs}",
    )
