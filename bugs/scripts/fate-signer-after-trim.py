"""`fate --signer` about a write that is saved and still in the log, after OLDER entries were trimmed.

docs/cli.md: fate exits "0 saved, 3 never will be, 5 not so far". --control: no trim.
"""

from fieldnet import *

with Network() as net:
    net.create("lot")
    net.key("alice")
    net.ok("grant", "lot", "alice")
    net.ok("write", "lot", "old bid", "--key", "alice")
    if "--control" not in sys.argv:
        net.ok("ns", "trim", "lot", "--below", "4")
    bid = net.ok("write", "lot", "new bid", "--key", "alice", "--id", "bid-7")[0]
    readable = "new bid" in [entry["data"] for entry in net.ok("read", "lot")]
    code, lines, error = net.run("fate", "lot", "--id", "bid-7", "--signer", "alice")
finish(
    code != 0 or lines[0]["seq"] != bid["seq"],
    f"the write is saved at {bid['seq']} (readable: {readable}); `fate --signer` exits {code}: {lines or error}",
)
