"""A run of `archive --keep` that starts while its volume is away must not make the log's first trim.

Promise: with --keep the live log is trimmed only behind its archive (docs/storage.md).

A job archives to a volume, and has not yet had to trim. The volume is unmounted for one run, which begins a new archive
under the bare mount point, and trims. With --control the volume stays mounted.

Cause: `Archiver::check_may_begin` in crates/archive/src/archiver.rs knows of an earlier archive only by an earlier trim.
"""

from connectorskit import *


def mount(*args) -> None:
    subprocess.run(args).returncode and setup_failed(f"{args[0]} failed")


with Network() as net:
    volume, point = net.home / "volume", net.home / "mnt"
    volume.mkdir(), point.mkdir()
    mount("mount", "--bind", volume, point)
    net.create("lot")

    def job(bid: str, keep: str = "0B") -> int:
        net.ok("write", "lot", bid)
        return net.text("archive", "lot", "--to", point / "history", "--keep", keep)[0]

    try:
        codes = [job("a", "1GB")]
        CONTROL or mount("umount", point)
        codes.append(job("b"))
        CONTROL or mount("mount", "--bind", volume, point)
        codes.append(job("c"))
        _, entries, why = net.run("read", "lot", "--archive", point / "history")
    finally:
        subprocess.run(["umount", "--lazy", point])
    got = [entry["data"] for entry in entries if entry["kind"] == "data"]
finish(got != ["a", "b", "c"], f"the runs exit {codes}, and the read gives {got}: {why}")
