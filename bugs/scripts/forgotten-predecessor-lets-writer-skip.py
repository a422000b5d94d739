"""A log must get a prefix of an ordered writer's lines, also if the writer was cut off for hours and the log is trimmed.

A line is sent to frozen nodes, which then lose power. They take other writes for three hours, and forget the IDs of trimmed entries.
The writer, whose time-out is a day, then reaches them with that line and a new one. With --control nothing is trimmed.
"""

import stresslib
from decreekit import *

with Network(3, THREE, STILL) as net:
    clock = net.home / "clock"
    clock.write_text("+0")
    fake = {
        "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
        "FAKETIME_TIMESTAMP_FILE": str(clock),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }
    ns = bytes.fromhex(net.create("orders", "--open"))
    probe = stresslib.Key().write(ns, stresslib.data(b"probe"))
    told = lambda: stresslib.Socket(net.nodes[0].client).submit(probe, 2)[0]
    wait(lambda: told() == "saved", 20)
    net.env |= fake
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    writer = net.spawn("write", "orders", "--lines", "--timeout", "24h", **pipes)

    def feed(line):
        writer.stdin.write(f"{line}\n"), writer.stdin.flush()

    feed("line 1")
    writer.stdout.readline()
    for node in net.nodes:
        node.child.send_signal(signal.SIGSTOP)
    feed("line 2")
    time.sleep(0.2)
    writer.send_signal(signal.SIGSTOP)
    for hours in 1, 3:
        cut_power(net.nodes)
        clock.write_text(f"+{hours}h")
        power_on(net.nodes)
        floor = max(save(net, "filler", 100))
        CONTROL or net.ok("ns", "trim", "orders", "--below", floor)
        time.sleep(8)
    CONTROL or wait(lambda: told() != "saved", 60) or setup_failed("no ID is forgotten")
    time.sleep(12)
    feed("line 3")
    writer.send_signal(signal.SIGCONT)
    try:
        out = writer.communicate(timeout=30)[0]
    except subprocess.TimeoutExpired:
        out = "nothing for 30 s"
    lines = [entry["data"] for entry in net.ok("read", "orders", "--from", floor) if "line" in entry.get("data", "")]
finish(
    lines not in ([], ["line 2"], ["line 2", "line 3"]), f"after line 1 the log has {lines}; the writer says {out!r}"
)
