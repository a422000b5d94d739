"""A withdrawal that is dated ahead bars every ticket that the operator issues later, even under a new key, and nothing takes it back.

Promises: after `ticket withdraw`, "a later ticket lets it go on" (docs/limits.md). An operator whose key has leaked replaces it,
issues new tickets, and withdraws the old ones (docs/operators.md).

Steps: `ticket withdraw APP` runs with the operator's key on a machine whose clock is a year ahead, by mistake or in a thief's hands.
The stewards replace the operator's key, and the operator issues a new ticket at the true time. The app must be able to use it and write.
With --control the clock is right.

Cause: `Command::run` in crates/keelway/src/commands/ticket.rs dates the withdrawal by the local clock, and `Roster::record` in
crates/roster/src/fold.rs keeps `through.max(time)` with no upper bound, although a ticket may be only 10 minutes ahead (`Host::may_count`).
`Roster::is_withdrawn` in successions.rs holds it against all of the operator's later keys.
"""

from decreekit import *

AHEAD = {
    "LD_PRELOAD": os.environ.get("FAKETIME_LIB") or setup_failed("install libfaketime"),
    "FAKETIME": "+0" if CONTROL else "+365d",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_DISABLE_SHM": "1",
    "NO_FAKE_STAT": "1",
}


def issue(net: Network, operator: str) -> str:
    return net.ok("ticket", "issue", "me", "--key", operator)[0]["ticket"]


with Network(3, ()) as net:
    net.ok("ticket", "use", issue(net, "op-n1"))
    net.create("orders")
    save(net, "before", 3)
    print("the withdrawal:", net.text("ticket", "withdraw", "me", "--key", "op-n1", env=AHEAD), flush=True)
    net.key("next")
    net.ok("operator", "rotate", "op-n1", "next", "--key", "steward")
    time.sleep(5)
    used, _, why_not = net.text("ticket", "use", issue(net, "next"))
    is_saved = wait(lambda: net.text("write", "orders", "after", "--id", "after")[0] == 0, 15)
    finish(
        not is_saved,
        f"with a later ticket, a write is saved: {bool(is_saved)}. `ticket use` exits {used}: {last(why_not)}",
    )
