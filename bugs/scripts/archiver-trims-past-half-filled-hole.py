"""An archiver that finds a hole, and can fill only some of it, must say so.

Promise: `read --archive` gives archive and live log as one, and a run with --keep stops at a missing part
(docs/storage.md). 0.6.0 passes.

An archive has three parts, and loses the second. The live log's floor then rises into that part, as under --max-age.
The next run, with --keep, fills the rest of the hole, trims the log and exits 0 with no warning. A read of the archive
fails. With --control the floor stays below the hole.

Cause: `Archiver::open` in crates/archive/src/archiver.rs looks for `holes` only from the floor on, and `fill` moves with
the floor, so nothing reports the entries below it. `Trims::trim` audits only from the floor too.
"""

from connectorskit import *

with Network() as net:
    net.create("lot")
    for part in range(3):
        net.ok("write", "lot", "--lines", stdin="".join(f"bid {part}{number}\n" for number in range(10)))
        net.ok("archive", "lot", "--to", "vault")
    next((net.home / "vault").rglob("*-from-12-*")).unlink()
    net.ok("ns", "trim", "lot", "--below", 6 if CONTROL else 16)
    code, _, said = net.text("archive", "lot", "--to", "vault", "--keep", "0B")
    read, _, why = net.text("read", "lot", "--archive", "vault")
finish(code == 0 and read != 0, f"the archiver exits {code} with {said!r}, and the read exits {read}: {why}")
