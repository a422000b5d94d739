"""A withdrawal that 0.6.0 took with a date far ahead goes on barring later tickets after the upgrade.

Promise: after `ticket withdraw`, "a later ticket lets it go on" (docs/limits.md).

Steps: under 0.6.0, an operator withdraws a ticket on a machine whose clock is a year ahead, and then a second ticket at the true time.
The nodes are upgraded. The second ticket must stay withdrawn, and a third must let the app write. With --control the clock is right.

Cause: 0.6.0 stored the date as it was, and skipped the second withdrawal, which the first seemed to cover.
"""

import fieldnet
from decreekit import *

NEW = fieldnet.BIN
AHEAD = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
    "FAKETIME": "+0" if CONTROL else "+365d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "NO_FAKE_STAT": "1",
}


def use_new_ticket(net: Network) -> None:
    ticket = net.ok("ticket", "issue", "me", "--key", "op-n1")[0]["ticket"]
    net.text("ticket", "use", ticket)
    # The nodes are shown what the home folder keeps, also if the command has refused it.
    for file in net.home.glob("home/tickets/*/*.ticket"):
        file.write_text(ticket)


def writes(net: Network) -> bool:
    return net.text("write", "orders", "one")[0] == 0


use_binary(os.environ.get("KEELWAY_0_6_BIN") or setup_failed("set KEELWAY_0_6_BIN"))
with Network(3, ()) as net:
    use_new_ticket(net)
    net.create("orders")
    net.text("ticket", "withdraw", "me", "--key", "op-n1", env=AHEAD)[0] and setup_failed("the withdrawal failed")
    use_new_ticket(net)
    writes(net)
    seq = net.ok("ticket", "withdraw", "me", "--key", "op-n1") and net.ok("ns", "show", net.id)[0]["last_seq"]
    wait(lambda: all(node.status()["roster_size"] >= seq for node in net.nodes), 30) or setup_failed("it is not read")
    upgrade(net, NEW)
    revived = wait(lambda: writes(net), 5)
    use_new_ticket(net)
    goes_on = wait(lambda: writes(net), 15)
    finish(
        bool(revived) or not goes_on,
        f"the withdrawn ticket lets the app write: {bool(revived)}. A later one does: {bool(goes_on)}",
    )
