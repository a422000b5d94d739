"""A Python (Rust) write that waits for a link is refused as `expired` 2 s after its call, if the local clock is put right meanwhile.

The bidder's clock is an hour slow until its link is up, as on a device that gets the time from the network. libfaketime changes its wall clock alone.
--control leaves the clock an hour slow.
"""

from fieldkit import *

control = "--control" in sys.argv
python_sdk()
PROGRAM = r"""
import sys, time, keelway
client = keelway.Client(sys.argv[1], sys.argv[2], key=keelway.Key.load(sys.argv[3]))
writer, began = client.writer("lot"), time.monotonic()
pending = [writer.write(f"bid {n}") for n in range(10)]
print("taken", flush=True)
try:
    writer.flush()
    print("saved", end="")
except keelway.WriteError as error:
    print(type(error).__name__, error.reason, end="")
print(f" after {time.monotonic() - began:.1f} s")
"""
with Network() as net:
    net.create("lot")
    if not (library := os.environ.get("FAKETIME_LIB")):
        print("setup failed: it needs libfaketime")
        sys.exit(2)
    clock, is_down = net.home / "clock", [True]
    clock.write_text("-3600\n")
    env = {
        "LD_PRELOAD": library,
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    relay = Relay(net.nodes[0].client, mute=lambda _: bool(is_down))
    bidder = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, relay.url, net.id, net.home / "home/keys/me.key"],
        env={**os.environ, **env},
        stdout=subprocess.PIPE,
        text=True,
    )
    net.children.append(bidder)
    if bidder.stdout.readline() != "taken\n":
        print("setup failed: the bidder did not start")
        sys.exit(2)
    time.sleep(1)
    if not control:
        (net.home / "right").write_text("+0\n")
        (net.home / "right").replace(clock)
    time.sleep(0.5)
    is_down.clear()
    told = bidder.stdout.readline().strip()
    saved = len(payloads(net, "lot"))
    finish(saved != 10, f"{told}, with a lifetime of 30 s; {saved} of 10 bids are in the log")
