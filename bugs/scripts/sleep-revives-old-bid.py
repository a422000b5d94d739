"""A Python (Rust) write that is open when its machine goes to sleep is saved after waking, long past its lifetime of 30 s.

Sleep is SIGSTOP for 45 s, with CLOCK_MONOTONIC standing still meanwhile as it does in a suspend. The wall clock stays right. A small preloaded
library, built with `cc`, does that for the bidder's process alone. --control stops the process as long, with the monotonic clock running on.
"""

from fieldkit import *

control = "--control" in sys.argv
python_sdk()
SLEEP = 45
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned char *slept;
__attribute__((constructor)) static void start(void) { slept = mmap(0, 1, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0); }
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (slept && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_MONOTONIC_RAW)) time->tv_sec -= *slept;
    return result;
}
"""
PROGRAM = r"""
import sys, keelway
client = keelway.connect(sys.argv[1], sys.argv[2], key=keelway.Key.load(sys.argv[3]))
print("ready", flush=True)
sys.stdin.readline()
try:
    print("saved", client.write("lot", "python").seq)
except keelway.WriteError as error:
    print(type(error).__name__, error.reason)
"""
with Network() as net:
    ns = net.create("lot")
    if (
        not shutil.which("cc")
        or subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", net.home / "sleep.so"], input=SHIM, text=True
        ).returncode
    ):
        print("setup failed: it needs cc")
        sys.exit(2)
    (net.home / "slept").write_bytes(b"\0")
    env, is_down = {"LD_PRELOAD": str(net.home / "sleep.so"), "SLEPT": str(net.home / "slept")}, []
    relay = Relay(net.nodes[0].client, mute=lambda _: bool(is_down))
    python = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, relay.url, net.id, net.home / "home/keys/me.key"],
        env={**os.environ, **env},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    net.children.append(python)
    typescript = node_program(
        net,
        [relay.url],
        """console.log("ready"); await new Promise((go) => process.stdin.once("data", go));
        const { outcome, reason, seq } = await client.write("lot", "typescript"); console.log(outcome, seq ?? reason); process.exit(0);""",
        options="discover: false",
        env=env,
    )
    bidders = [python, typescript]
    if [bidder.stdout.readline() for bidder in bidders] != ["ready\n"] * 2:
        print("setup failed: a bidder did not start")
        sys.exit(2)
    is_down.append(True)  # The link goes first, as when a lid is closed.
    called = time.time()
    for bidder in bidders:
        print(file=bidder.stdin, flush=True)
    time.sleep(0.2)
    for bidder in bidders:
        bidder.send_signal(signal.SIGSTOP)
    time.sleep(SLEEP)
    with open(net.home / "slept", "r+b") as file:
        file.write(bytes([0 if control else SLEEP]))
    relay.drop(), is_down.clear()
    for bidder in bidders:
        bidder.send_signal(signal.SIGCONT)
    told = [bidder.stdout.readline().strip() for bidder in bidders]
    with python_sdk().connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
        ages = {entry.data.decode(): round(entry.time - called) for entry in client.read(ns) if entry.kind == "data"}
    finish(
        any(age > 36 for age in ages.values()),
        f"Python was told '{told[0]}' and TypeScript '{told[1]}'; seconds from the call to the entry's time stamp: {ages}",
    )
