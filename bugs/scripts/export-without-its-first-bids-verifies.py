"""A namespace that was never trimmed, and never had a retention, is exported. The file is altered: its first page, with the first
bids, is cut out, and `first` is raised. Does `verify` still pass it? The control cuts the page and leaves `first`."""

from rightskit import *

with Network() as net:
    ns = net.create("auction")
    for bid in b"the best bid", bytes(2**20), b"the friend's bid":
        net.ok("write", "auction", stdin=bid)
    net.ok("export", "auction", "--out", "whole")
    whole, records, at = (net.home / "whole").read_bytes(), [], 10
    while at < len(whole):
        size = int.from_bytes(whole[at : at + 4], "little")
        records.append(whole[at + 4 : at + 4 + size])
        at += 4 + size
    founding, export, page, *rest = records
    assert (export[0], page[0], rest[0][0]) == (2, 4, 4) and net.run("verify", "whole")[0] == 0
    # The first page: an empty frontier, then runs. Its first run is entry 1 alone, the only policy entry.
    stamp, size = page[17:25], int.from_bytes(page[29:33], "little")
    policy = b"\3" + u32(1) + u64(1) + stamp + page[33 : 33 + size]
    first = int.from_bytes(rest[0][1:9], "little") + 1
    records = [founding, export if CONTROL else export[:-8] + u64(first), policy, *rest]
    altered = whole[:10] + b"".join(u32(len(record)) + record for record in records)
    assert b"the best bid" not in altered
    (net.home / "altered").write_bytes(altered)
    shown = net.text("verify", "altered")
done(
    shown.returncode == 0,
    f"`verify` of the altered export exits {shown.returncode}: {(shown.stdout + shown.stderr).decode().strip()[:70]}",
)
