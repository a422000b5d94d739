"""`AsyncClient.write` and the other awaited changes take their write when the coroutine first runs, not at the call.

So a wait that is cancelled early drops the write in silence, and `aclose` does not wait for writes that were called before it.
--control lets the event loop turn once after the calls.
"""

from fieldkit import *

control = "--control" in sys.argv
python_sdk()
PROGRAM = r"""
import asyncio, sys, keelway
url, network, keyfile, bidder, control = sys.argv[1:]
async def main():
    async with await keelway.connect_async(url, network, key=keelway.Key.load(keyfile)) as client:
        waits = [asyncio.create_task(client.write("lot", "bid")), asyncio.create_task(client.revoke("lot", bidder))]
        if control == "True":
            await asyncio.sleep(0)
        for task in waits:
            task.cancel()       # As a TaskGroup does when a sibling fails.
        await asyncio.sleep(1)
asyncio.run(main())
"""
with Network() as net:
    net.create("lot")
    bidder = net.key("bidder")
    done = subprocess.run(
        [sys.executable, "-c", PROGRAM, net.nodes[0].url, net.id, net.home / "home/keys/me.key", bidder, str(control)],
        capture_output=True,
        text=True,
        timeout=60,
    )
    kinds = [entry["kind"] for entry in net.ok("read", "lot")]
    finish(
        sorted(kinds) != ["create", "data", "revoke"],
        f"after a write and a revocation whose waits were cancelled, the log holds {kinds}; exit {done.returncode}, standard error {done.stderr!r}",
    )
