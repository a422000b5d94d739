"""One paused host of three lets a bid land after the close, and an expired token read it.

Needs `cc`, for a shim that keeps a SIGSTOP out of one node's clocks, as the pause of a virtual machine does. The other clocks are right.
All three members run, and the idle leader is paused for 4 s, which its followers do not notice.
With --one-away a follower is down, the pause takes 40 s, and the bid is sent during it.
--control stops the process for as long, and lets its clocks run.
"""

import signal
import struct
import subprocess
import sys
import threading
import time

import keelway
from recordkit import CONTROL, call, main, until

ONE_AWAY = "--one-away" in sys.argv
PAUSE = 40 if ONE_AWAY else 4
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static long (*real)(long, long, long, long, long, long, long);
static volatile long *lost;
static void begin(void) {
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    if (!lost) lost = mmap(0, 8, PROT_READ, MAP_SHARED, open(LOST, O_RDONLY), 0);
}
static struct timespec plus(struct timespec time, long more) {
    long ns = time.tv_sec * 1000000000L + time.tv_nsec + more;
    return (struct timespec){ns / 1000000000L, ns % 1000000000L};
}
int clock_gettime(clockid_t which, struct timespec *now) {
    begin();
    real(SYS_clock_gettime, which, (long)now, 0, 0, 0, 0);
    if (which == CLOCK_REALTIME || which == CLOCK_MONOTONIC) *now = plus(*now, -*lost);
    return 0;
}
/* The kernel takes these time-outs by the true clock. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    struct timespec until;
    begin();
    if (number == SYS_futex && (b & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && d) {
        until = plus(*(struct timespec *)d, *lost);
        d = (long)&until;
    }
    return real(number, a, b, c, d, e, f);
}
"""


def scene(net):
    shim, lost = net.folder / "pause.so", net.folder / "lost"
    lost.write_bytes(bytes(8))
    build = ["cc", "-shared", "-fPIC", f'-DLOST="{lost}"', "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    leader, b, c = net.found()
    leader.stop()
    net.env["LD_PRELOAD"] = str(shim)
    leader.start()
    del net.env["LD_PRELOAD"]
    until("the node runs", leader.status)
    owner, bid = keelway.Key.generate(), []
    with keelway.connect(b.url, net.id, key=owner) as client:
        ns = client.create("lot")
        net.place(ns, [leader, b, c])
        if ONE_AWAY:
            c.stop()
        time.sleep(3)
        closes = time.time() + 2.7
        client.close_at(ns, closes)
    token = owner.token(ns, expires=closes)
    time.sleep(closes - 0.2 - time.time())
    leader.send(signal.SIGSTOP)
    began = time.monotonic()

    def send_bid(node):
        with keelway.connect(node.url, net.id, key=owner, timeout=20) as client:
            late = time.time() - closes
            try:
                bid.append((late, f"saved at {client.write(ns, 'late bid').seq}"))
            except keelway.WriteError as error:
                bid.append((late, f"{type(error).__name__} {error.reason}"))

    if ONE_AWAY:
        time.sleep(PAUSE - 1)
        (bidder := threading.Thread(target=send_bid, args=[leader])).start()
    time.sleep(began + PAUSE - time.monotonic())
    with lost.open("r+b") as file:
        file.write(struct.pack("q", 0 if CONTROL else int((time.monotonic() - began - 0.01) * 1e9)))
    leader.send(signal.SIGCONT)
    bidder.join() if ONE_AWAY else send_bid(b)
    status, answer = call(b.port, f"/v1/ns/{ns}/entries?token={token}&timeout=1s")
    read = f"read {len(answer['entries'])} entries" if status == 200 else f"got {status} {answer.get('code')}"
    ((late, outcome),) = bid
    stands = outcome.startswith("saved") or status == 200
    return stands, (
        f"{'FAULT' if stands else 'ok'}: a bid that was signed {late:.1f} s after the close was {outcome}, "
        f"and a token that expired at the close {read}"
    )


main(scene)
