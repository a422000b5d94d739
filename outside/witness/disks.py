"""A disk that can lose power: an ext4 image on a loop device. Mounting it takes root.

The image file holds only what the file system has sent to its device. So a copy of it, made while the node is
frozen, is what a power cut at that moment would leave.
"""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

SIZE = "8G"
"""The image is sparse."""


def _run(*words: str | Path) -> None:
    subprocess.run(words, check=True)


class Disk:
    def __init__(self, folder: Path) -> None:
        self.image, self.remains, self.root = folder / "disk.img", folder / "remains.img", folder / "disk"
        self.root.mkdir()
        self.image.touch()
        _run("mkfs.ext4", "-q", "-m0", self.image, SIZE)
        self._mount()

    def _mount(self) -> None:
        # No timed journal commit, which would save what the node never flushed and could tear the copy.
        _run("mount", "-o", "loop,commit=3600,noinit_itable", self.image, self.root)

    def sync(self) -> None:
        _run("sync", "--file-system", self.root)

    def fill(self, free_bytes: int) -> None:
        """The ballast is never written, so it takes no room in the image."""
        with (self.root / "ballast").open("wb") as ballast, suppress(OSError):
            stats = os.statvfs(self.root)
            os.posix_fallocate(ballast.fileno(), 0, stats.f_bfree * stats.f_frsize - free_bytes)

    def empty(self) -> None:
        (self.root / "ballast").unlink()

    def cut_power(self) -> None:
        """Call it while the node is frozen, then kill the node, then call `restore_power`."""
        _run("cp", "--sparse=always", self.image, self.remains)

    def restore_power(self) -> None:
        self.unmount()
        self.remains.replace(self.image)
        self._mount()

    def unmount(self) -> None:
        _run("umount", self.root)
