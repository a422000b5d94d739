"""One clock of three that is being put right by slewing takes log time ahead, and a lot closes early.

The leader's host is 8 s slow, and makes that up at one part in twelve, which is chrony's default `maxslewrate`. Linux slews the
monotonic clock too. Needs `cc`, for a shim that does so to one process. No clock is ever ahead, no node fails, and all clocks
are right when the bid is sent. --control leaves the clock slow, and --follower slews a follower's.
With --follower --leads-later that follower is given the lead once its clock is right, and another member is down.
"""

import struct
import subprocess
import sys
import time

import keelway
from recordkit import CONTROL, main, until

SLOW = 8
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static long (*real)(long, long, long, long, long, long, long);
static volatile long *began;
static long gained(void) {
    struct timespec now;
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    if (!began) began = mmap(0, 8, PROT_READ, MAP_SHARED, open(BEGAN, O_RDONLY), 0);
    real(SYS_clock_gettime, CLOCK_MONOTONIC, (long)&now, 0, 0, 0, 0);
    long ns = *began ? (now.tv_sec * 1000000000L + now.tv_nsec - *began) / 12 : 0;
    return ns < SLOW ? ns : SLOW;
}
static struct timespec plus(struct timespec time, long more) {
    long ns = time.tv_sec * 1000000000L + time.tv_nsec + more;
    return (struct timespec){ns / 1000000000L, ns % 1000000000L};
}
int clock_gettime(clockid_t which, struct timespec *now) {
    long more = gained();
    real(SYS_clock_gettime, which, (long)now, 0, 0, 0, 0);
    if (which == CLOCK_REALTIME) *now = plus(*now, more - SLOW);
    if (which == CLOCK_MONOTONIC) *now = plus(*now, more);
    return 0;
}
/* The kernel takes these time-outs by the true clock. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    struct timespec until;
    long more = gained();
    if (number == SYS_futex && (b & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && d) {
        until = plus(*(struct timespec *)d, -more);
        d = (long)&until;
    }
    return real(number, a, b, c, d, e, f);
}
"""


def scene(net):
    shim, began = net.folder / "slew.so", net.folder / "began"
    began.write_bytes(bytes(8))
    build = ["cc", "-shared", "-fPIC", f'-DBEGAN="{began}"', f"-DSLOW={SLOW * 10**9}L", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    slewed, b, c = net.found()
    slewed.stop(), slewed.lose_notes()
    net.env["LD_PRELOAD"] = str(shim)
    slewed.start()
    del net.env["LD_PRELOAD"]
    until("the node runs", slewed.status)
    with keelway.connect(b.url, net.id, key=keelway.Key.generate()) as client:
        ns = client.create("lot")
        net.place(ns, [b, slewed, c] if "--follower" in sys.argv else [slewed, b, c])
        closes = time.time() + 12 * SLOW + 20
        client.close_at(ns, closes)
        with began.open("r+b") as file:
            file.write(struct.pack("q", 0 if CONTROL else time.monotonic_ns()))
        while (left := closes - time.time()) > 1.5:
            if "--leads-later" in sys.argv and left < 18 and c.child:
                net.place(ns, [slewed, b, c]), c.stop()
                continue
            try:
                client.write(ns, "bid")
            except keelway.Refused as error:
                return (
                    time.time() < closes - 1,
                    f"FAULT: {closes - time.time():.1f} s before the close, with every clock right, a bid was refused: {error}",
                )
            time.sleep(0.5)
    return False, "ok: bids were saved until the close"


main(scene)
