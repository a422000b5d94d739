"""Closing a Python reader or client from another thread, while the reader is raising a ReadError, freezes the whole interpreter for good.

A worker thread follows 20 lots. The owner deletes them. The first error tells the main thread to stop, which closes the client, as
docs/python.md allows. The program must end. --control stops on an entry instead, with no lot deleted.
"""

from fieldkit import *

control = "--control" in sys.argv
keelway = python_sdk()
PROGRAM = r"""
import sys, threading, time, keelway
url, network, keyfile, *lots = sys.argv[1:]
stop = threading.Event()
with keelway.connect(url, network, key=keelway.Key.load(keyfile)) as client:
    reader = client.read(lots, "next", follow=True, on_error=lambda error: stop.set())
    print("following", flush=True)
    def consume():
        sys.stdin.readline()                    # The worker is busy while the lots end.
        for entry in reader:
            if entry.data == b"stop":
                stop.set()
    worker = threading.Thread(target=consume)
    worker.start()
    stop.wait()
worker.join()
print("ended", flush=True)
"""
ROUNDS = 8
with Network() as net:
    owner, frozen = keelway.connect(net.nodes[0].url, net.id, key=own_key(net)), []
    for round in range(ROUNDS):
        lots = [owner.create(f"lot {round}.{number}") for number in range(20)]
        program = subprocess.Popen(
            [sys.executable, "-c", PROGRAM, net.nodes[1].url, net.id, net.home / "home/keys/me.key", *lots],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        net.children.append(program)
        if program.stdout.readline() != "following\n":
            print("setup failed: the program did not start")
            sys.exit(2)
        for lot in lots:
            owner.write(lot, "stop") if control else owner.delete(lot)
        time.sleep(0.5)
        print(file=program.stdin, flush=True)
        if not wait(lambda: program.poll() is not None, 8):
            program.send_signal(signal.SIGINT)
            frozen.append("heeds Ctrl-C" if wait(lambda: program.poll() is not None, 2) else "ignores Ctrl-C")
            program.kill()
    owner.close()
    finish(
        bool(frozen), f"{len(frozen)} of {ROUNDS} programs never ended after closing their client {sorted(set(frozen))}"
    )
