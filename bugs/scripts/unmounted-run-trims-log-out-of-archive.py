"""A run of `archive --keep` that starts while its volume is away must not trim entries that the archive lacks.

Promise: with --keep the live log is trimmed only behind its archive (docs/storage.md).

A job archives to a volume, and trims. The volume is unmounted for one run, which begins a new archive under the bare
mount point, trims the log and exits 0. Once the volume is back, the only copy of those bids is hidden under it, and every
later run fails, so that nothing more is archived. With --control the volume stays mounted.

Cause: `Store::create` in crates/archive/src/store.rs makes missing folders, and `Archiver::open` begins a new row at any
floor. It could tell, since the log has been trimmed and the place is empty.
"""

from connectorskit import *


def mount(*args) -> None:
    subprocess.run(args).returncode and setup_failed(f"{args[0]} failed")


with Network() as net:
    volume, point = net.home / "volume", net.home / "mnt"
    volume.mkdir(), point.mkdir()
    mount("mount", "--bind", volume, point)
    net.create("lot")

    def job(bid: str) -> int:
        net.ok("write", "lot", bid)
        return net.text("archive", "lot", "--to", point / "history", "--keep", "0B")[0]

    try:
        codes = [job("a")]
        CONTROL or mount("umount", point)
        codes.append(job("b"))
        CONTROL or mount("mount", "--bind", volume, point)
        codes.append(job("c"))
        _, entries, why = net.run("read", "lot", "--archive", point / "history")
    finally:
        subprocess.run(["umount", "--lazy", point])
    got = [entry["data"] for entry in entries if entry["kind"] == "data"]
finish(got != ["a", "b", "c"], f"the runs exit {codes}, and the read gives {got}: {why}")
