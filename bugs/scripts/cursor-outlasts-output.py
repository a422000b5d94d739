"""`read --cursor FILE >> archive` must skip no entry over a crash of the reader's machine.

Cursor and archive are on one ext4 file system, in a loop device. The power cut is ext4's own shutdown call, which
drops what was not flushed. With --control only the reader's process is killed.
"""

import fcntl
import struct

from hostkit import *

SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2

with Network() as net:
    net.create("bids")
    image, disk = net.home / "disk.img", net.home / "disk"
    disk.mkdir()
    sh(f"truncate -s 64M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {disk}")
    try:

        def read(*flags):
            with open(disk / "archive", "a") as archive:
                return net.spawn("read", "bids", "--json", "--cursor", disk / "cursor", *flags, stdout=archive)

        reader = read("--follow")
        for number in range(50):
            last = net.ok("write", "bids", f"bid {number}")[0]["seq"]
        time.sleep(1)
        reader.kill()
        reader.wait()
        if not CONTROL:
            folder = os.open(disk, os.O_RDONLY)
            fcntl.ioctl(folder, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(folder)
        sh(f"umount {disk} && mount -o loop {image} {disk}")

        last = net.ok("write", "bids", "after the restart")[0]["seq"]
        code = read().wait()
        kept = {
            json.loads(line)["seq"]
            for line in (disk / "archive").read_text().replace("\0", "").split("\n")
            if line.endswith("}")
        }
    finally:
        subprocess.run(["umount", disk])
missing = sorted(set(range(1, last + 1)) - kept)
finish(
    bool(missing),
    f"the resumed read exited {code}, and the archive lacks {len(missing)} of {last} entries {missing[:1] + missing[-1:]}",
)
