"""Every flush of every member takes 3.5 s, and nothing else is wrong. A bid is sent each second. Leader after leader hands over
because its "jobs hang", to a member that is just as slow, and bids time out between them. With --control a flush takes 2.2 s."""

from recordkit import *

FLUSH_MS, SECONDS = 2200 if CONTROL else 3500, 150
SLOW_DISK = """#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { if (!access("%s", F_OK)) usleep(%d); return syscall(SYS_fdatasync, fd); }
"""


def scene(net):
    signal.alarm(SECONDS + 100)
    switch, library = net.folder / "slow", net.folder / "slow.so"
    source = SLOW_DISK % (switch, 1000 * FLUSH_MS)
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    net.env["LD_PRELOAD"] = str(library)
    nodes = net.found(small_disks=True)
    committee = net.place(net.run("ns", "create", "lot")["ns"], nodes)
    term = lambda: max(node.replica(committee).get("term", 0) for node in nodes)  # noqa: E731
    first, began, leaderless = term(), time.monotonic(), 0
    switch.touch()
    for second in range(SECONDS):
        command = [net.binary, "write", "lot", "a bid", "--timeout", "30s"]
        net.helpers.append(subprocess.Popen(command, env=net.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        leaderless += not any(node.replica(committee).get("leads") for node in nodes)
        time.sleep(max(0, began + second + 1 - time.monotonic()))
    terms, failed = term() - first, sum(bool(write.poll()) for write in net.helpers)
    hangs = sum(node.log().count("jobs hang") for node in nodes)
    return terms > 1, (
        f"in {SECONDS} s {terms} terms passed, with {hangs} handovers for hung jobs and {leaderless} s without a leader; "
        f"{failed} bids got no number in 30 s"
    )


main(scene)
