"""A TypeScript bid that is open during a sleep is saved past its lifetime of 10 s, if its lot is given by name and has a committee of its own.

The bidder's machine and its gateway, which is no member, have clocks an hour fast. The lot's leader has named the right time in answer to a first write.
Sleep is SIGSTOP for 25 s, with the bidder's monotonic clock standing still. With --control the lot is given by its ID.
"""

from operatorkit import *

SLEEP = 25
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned char *slept;
__attribute__((constructor)) static void start(void) { slept = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += 3600;
    if (slept && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW)) time->tv_sec -= *slept;
    return result;
}
int gettimeofday(struct timeval *time, void *zone) {
    int result = syscall(SYS_gettimeofday, time, zone);
    time->tv_sec += 3600;
    return result;
}
"""
with Network(4, found=("--no-tickets", "--members", "3")) as net:
    ns = net.create("lot", "--own-committee")
    net.ok("ns", "move", "lot", "--to", "n1,n2,n3", "--config", configs(net), "--timeout", "60s")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", net.home / "fast.so"], input=SHIM, text=True, check=True
    )
    fast = lambda file: (
        (net.home / file).write_bytes(b"\0")
        and {"LD_PRELOAD": str(net.home / "fast.so"), "SLEPT": str(net.home / file)}
    )
    gateway, is_down = net.nodes[3], []
    net.ok("node", "drain", "n4", "--wait", "--key", "op-n4", "--timeout", "60s")
    gateway.stop(), reboot_notes(gateway), gateway.start(env=fast("awake"))
    relay = Relay(gateway.client, mute=lambda _: bool(is_down))
    bidder = node_program(
        net,
        [relay.url],
        f"""const bid = async (data) => {{
            const {{ outcome, reason, seq }} = await client.write("{ns if CONTROL else "lot"}", data, {{ lifetimeMs: 10000, timeoutMs: 20000 }});
            console.log(outcome, seq ?? reason);
        }};
        await bid("first"); await new Promise((go) => process.stdin.once("data", go)); await bid("late"); process.exit(0);""",
        options="discover: false",
        env=fast("slept"),
    )
    first = bidder.stdout.readline().strip()
    first == "not_yet deadline_too_far" or setup_failed(f"the first write was told '{first}'")
    is_down.append(True)
    called = time.time()
    print(file=bidder.stdin, flush=True)
    time.sleep(0.3)
    bidder.send_signal(signal.SIGSTOP)
    time.sleep(SLEEP)
    with open(net.home / "slept", "r+b") as file:
        file.write(bytes([SLEEP]))
    relay.drop(), is_down.clear()
    bidder.send_signal(signal.SIGCONT)
    told = bidder.stdout.readline().strip()
    with python_sdk().connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
        ages = [round(entry.time - called) for entry in client.read(ns) if entry.kind == "data"]
finish(any(age > 16 for age in ages), f"the bid was told '{told}'; seconds from the call to its time stamp: {ages}")
