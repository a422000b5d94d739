"""Each of the leader's flushes takes 300 ms, which is too quick to count as hung. The other two members are well, and
one of them should take the lead within 15 s. With --control it is a follower's disk that is slow."""

from sickkit import *

SLOW_DISK = """#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { if (!access("slow", F_OK)) usleep(300000); return syscall(SYS_fdatasync, fd); }
"""


def preload(node):
    library = node.folder / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW_DISK, text=True, check=True)
    node.net.env["LD_PRELOAD"] = str(library)


with Network(before_start=preload) as net:
    outlast_sick_member(net, Stream([net.create("auction")], 50, 10_000), lambda node: (node.folder / "slow").touch())
