"""One clock of three that has drifted slow lets a bid land after the close, and an expired token read.

Needs `cc`, for a shim that makes one node's clocks run slow, as on a host with no time service. The drift is large so that
the run is short. The two right members are restarted in turn, and all three run when the bid is sent.
With --one-away only one of them comes back, and it leads.
"""

import signal
import subprocess
import sys
import time

import keelway
from recordkit import CONTROL, call, main, until

ONE_AWAY = "--one-away" in sys.argv
SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <time.h>
static long (*real)(long, long, long, long, long, long, long);
static long began;
static long read_ns(clockid_t which) {
    struct timespec now;
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    real(SYS_clock_gettime, which, (long)&now, 0, 0, 0, 0);
    return now.tv_sec * 1000000000L + now.tv_nsec;
}
static long lost_ns(long now) {
    if (!began) began = now;
    return (now - began) / 5;
}
static struct timespec spec(long ns) { return (struct timespec){ns / 1000000000L, ns % 1000000000L}; }
int clock_gettime(clockid_t which, struct timespec *now) {
    long steady = read_ns(CLOCK_MONOTONIC), ns = which == CLOCK_MONOTONIC ? steady : read_ns(which);
    *now = spec(which == CLOCK_REALTIME || which == CLOCK_MONOTONIC ? ns - lost_ns(steady) : ns);
    return 0;
}
/* The kernel takes these time-outs by the true clock. */
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    struct timespec until, *asked = (void *)d;
    long steady = read_ns(CLOCK_MONOTONIC);
    if (number == SYS_futex && (b & FUTEX_CMD_MASK) == FUTEX_WAIT_BITSET && asked) {
        until = spec(asked->tv_sec * 1000000000L + asked->tv_nsec + lost_ns(steady));
        d = (long)&until;
    }
    return real(number, a, b, c, d, e, f);
}
"""


def scene(net):
    shim = net.folder / "drift.so"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"]
    subprocess.run(build, input=SHIM, text=True, check=True)
    slow, b, c = net.found()
    slow.stop()
    net.env["LD_PRELOAD"] = "" if CONTROL else str(shim)
    slow.start()
    del net.env["LD_PRELOAD"]
    until("the node runs", slow.status)
    owner = keelway.Key.generate()
    with keelway.connect(b.url, net.id, key=owner) as client:
        ns = client.create("lot")
        net.place(ns, [slow, b, c])
        closes = time.time() + 50
        client.close_at(ns, closes)
        token = owner.token(ns, expires=closes)
    time.sleep(20)
    for node in (c, b):
        node.stop(signal.SIGTERM)
        if node is b or not ONE_AWAY:
            node.start()
            until("the node runs", node.status)
            time.sleep(1)
    time.sleep(max(0, closes + 4 - time.time()))
    if ONE_AWAY:
        b.stop(signal.SIGTERM), b.start()
        net.place(ns, [b, slow, c])
    until("the lot is served", lambda: call(b.port, f"/v1/ns/{ns}?timeout=1s")[0] == 200)
    late = time.time() - closes
    status, answer = call(b.port, f"/v1/ns/{ns}/entries?token={token}&timeout=1s")
    read = f"read {len(answer['entries'])} entries" if status == 200 else f"got {status} {answer.get('code')}"
    with keelway.connect(b.url, net.id, key=owner, timeout=10) as client:
        try:
            bid = f"saved at {client.write(ns, 'late bid').seq}"
        except keelway.WriteError as error:
            bid = f"{type(error).__name__} {error.reason}"
    stands = bid.startswith("saved") or status == 200
    return (
        stands,
        f"{'FAULT' if stands else 'ok'}: {late:.0f} s after the close, with {net.seat(ns)[0].name} leading, "
        f"a bid was {bid}, and a token that expired then {read}",
    )


main(scene)
