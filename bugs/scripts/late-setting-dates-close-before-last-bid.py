"""A lot's closing time is the later of `close_at` and its last bid's time plus the extension, however late they are set.

A setting is delayed until both times have passed. With --control it comes while the extension still runs.
"""

from datetime import UTC, datetime

from devkit import *

with Dev() as net:
    lot = net.create("lot")
    close_at = datetime.now(UTC).isoformat(timespec="milliseconds")
    time.sleep(1)
    net.ok("write", lot, "bid")
    bid, extension = net.ok("read", lot)[-1]["time"], 60_000 if CONTROL else 1000
    time.sleep(2)
    net.ok("ns", "set", lot, "--close-at", close_at, "--extend", f"{extension}ms")
    after = round(datetime.fromisoformat(net.ok("ns", "closing", lot)[0]["closes_at"]).timestamp() * 1000) - bid
finish(after < extension, f"with an extension of {extension} ms, it closes {after} ms after its last bid")
