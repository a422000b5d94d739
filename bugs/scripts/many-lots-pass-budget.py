"""A Python (Rust) reader of many namespaces fetches up to a full page of each, whatever the client's budget of 64 MiB.

400 lots hold 4 photos of 200 kB each. The reader is opened and left unconsumed. --control puts the same photos in 4 lots.
"""

from fieldkit import *

LOTS = 4 if "--control" in sys.argv else 400
ALLOWED_MIB = 300  # Twice the budget, 64 KiB for each lot, and as much again to spare.
keelway = python_sdk()
PROGRAM = r"""
import sys, time, keelway
url, network, keyfile, *lots = sys.argv[1:]
resident = lambda: int(open("/proc/self/statm").read().split()[1]) * 4096 >> 20
with keelway.connect(url, network, key=keelway.Key.load(keyfile)) as client:
    before = resident()
    reader = client.read(lots)
    time.sleep(8)
    print(resident() - before, sum(entry.kind == "data" for entry in reader))
"""
with Network() as net:
    with keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
        lots, photo = [client.create(f"lot {number}") for number in range(LOTS)], os.urandom(200_000)
        for lot in lots:
            with client.writer(lot) as writer:
                for _ in range(1600 // LOTS):
                    writer.write(photo)
    said = subprocess.run(
        [sys.executable, "-c", PROGRAM, net.nodes[0].url, net.id, net.home / "home/keys/me.key", *lots],
        capture_output=True,
        text=True,
        timeout=100,
    ).stdout.split()
    if said[1:] != ["1600"]:
        print("setup failed: the reader did not read every photo")
        sys.exit(2)
    finish(
        int(said[0]) > ALLOWED_MIB,
        f"an unconsumed reader of {LOTS} lots, which hold 305 MiB, grew its process by {said[0]} MiB",
    )
