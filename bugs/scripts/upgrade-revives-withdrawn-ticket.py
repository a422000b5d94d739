"""A ticket that 0.6.0 had withdrawn counts again after the upgrade, with no word to anybody.

Promise: `ticket withdraw` stops an app's data, and only "a later ticket lets it go on" (docs/limits.md).

Steps: under 0.6.0, an operator whose clock is 10 minutes and 10 seconds ahead issues a ticket. The app uses it once it
counts. The operator withdraws it, and the app's writes are turned away. The nodes are then upgraded, and no ticket is issued.
With --control the operator's clock is right.

Cause: `Lasting::said` (crates/roster/src/record.rs) replaces a date that is over `DATED_AHEAD_MS` ahead with the entry's
time, also in old entries. But a ticket counts from 10 minutes before its date, so this one was in force and is not covered.
"""

import fieldnet
from decreekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_6_BIN") or setup_failed("set KEELWAY_0_6_BIN")
CLOCK = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
    "FAKETIME": "+0" if CONTROL else "+610",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "NO_FAKE_STAT": "1",
}

use_binary(OLD)
with Network(3, ()) as net:
    net.run("network", "upgrade", "--key", "steward")
    net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", "op-n1", env=CLOCK)[0]["ticket"])
    time.sleep(12)
    net.create("orders")
    net.ok("write", "orders", "before")
    net.ok("ticket", "withdraw", net.me, "--key", "op-n1", env=CLOCK)
    wait(lambda: net.text("write", "orders", "withdrawn")[0] == 5, 20) or setup_failed("the withdrawal does not hold")
    upgrade(net, NEW)
    writes = wait(lambda: net.text("write", "orders", "after")[0] == 0, 20)
    creates = net.text("ns", "create", "more")[0] == 0
    finish(writes, f"after the upgrade, the app with the withdrawn ticket writes: {writes}, and creates: {creates}")
