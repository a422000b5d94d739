"""Entries that were trimmed under 0.5.0 go on counting against a ticket under 0.6.0, for good, and `usage` bills them.

Promises: "Trimmed entries no longer count against a ticket, apart from named IDs" (CHANGELOG.md, which names no exception or step for the upgrade).
The cure for `over_quota` is to "trim or delete data" (docs/limits.md).

Steps: under 0.5.0, an app with a ticket of 1 MB writes 18,000 lines with automatic IDs, and trims them all.
The network is upgraded, and starts again three hours later, so that the IDs are forgotten. 3,000 more lines, which take under half of the ticket, must be saved.
With --control the lines are written and trimmed under this release.

Cause: earlier releases added 48 bytes for each trimmed ID to the app's stored count. Nothing recounts at the upgrade (`Apps::new` in
crates/member/src/admission/apps.rs takes the rows as they are), and forgetting an ID refunds nothing. `keelway usage` bills those bytes too.
"""

import fieldnet
from decreekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")
LATER = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
    "FAKETIME": "+3h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "NO_FAKE_STAT": "1",
}


def write(net: Network, count: int) -> int:
    _, results, _ = net.run("write", "log", "--lines", "--timeout", "3s", stdin="a\n" * count)
    return sum(result.get("outcome") == "saved" for result in results)


def trim_all(net: Network) -> None:
    net.text("ns", "trim", "log", "--below", net.ok("ns", "show", "log")[0]["last_seq"] + 1)


use_binary(NEW if CONTROL else OLD)
with Network(3, ()) as net:
    net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", "op-n1", "--max-size", "1MB")[0]["ticket"])
    net.create("log")
    total, end = 0, time.monotonic() + 200
    while total < 18_000:
        time.monotonic() < end or setup_failed(f"only {total} lines were saved")
        total += write(net, 1000)
        trim_all(net)
        time.sleep(2)
    upgrade(net, NEW)
    net.ok("network", "upgrade", "--key", "steward")
    cut_power(net.nodes)
    net.env |= LATER
    power_on(net.nodes)
    settle(net, "three hours later")
    write(net, 1)
    time.sleep(45)
    stored = net.run("usage")[1][0]["stored_bytes"]
    saved = write(net, 3000)
    finish(
        saved < 3000,
        f"with all {total} lines trimmed, `usage` says {stored} bytes are stored, and {saved} of 3000 more lines are saved",
    )
