"""A reader follows a lot that does not exist yet from `next` or `last`, with `wait`, and never gets the first bids, which come 3 s after its call.

With --control the lot is created before the readers start."""

from operatorkit import *

keelway = python_sdk()
SCRIPT = """
console.log("ready");
for await (const entry of await client.read("lot", { from: "%s", follow: true, wait: true })) console.log(entry.text);
"""
with Network() as net:
    urls = [node.url for node in net.nodes]
    house, python = (keelway.connect(urls, net.id, key=own_key(net)) for _ in range(2))
    CONTROL and house.create("lot")
    got = {}

    def follow(start, lines):
        for entry in python.read("lot", start, follow=True, wait=True):
            lines.append(entry.data.decode())

    for start in ("last", "next"):
        got[f"typescript {start}"] = lines = collect(node_program(net, urls, SCRIPT % start).stdout)
        wait(lambda: lines, 20) or setup_failed("the program did not start")
        background(follow, start, got.setdefault(f"python {start}", []))
    time.sleep(3)
    house.create("lot")
    bids = [f"bid {number}" for number in range(100)]
    for bid in bids:
        house.write("lot", bid), time.sleep(0.02)
    wait(lambda: all(bids[-1] in lines for lines in got.values()), 20) or setup_failed(
        f"the follows did not run: {got}"
    )
    missed = {name: len(set(bids) - set(lines)) for name, lines in got.items()}
    house.close(), python.close()
finish(any(missed.values()), f"bids that were written after the call, and never given: {missed}")
