"""A recovery of the roster silently undoes `ticket withdraw`, if its operator was admitted after the last backup of the roster.

Promise (docs/recovery.md, step 6): "The plan itself repeats changes of keys, withdrawals of tickets and raises of the version", so nobody repeats them.

Steps: after the nightly backups the stewards admit an operator. It gives an app a ticket, and later withdraws it, which stops the app's data.
The roster's members lose their disks. The other nodes, which hold the app's namespace and the withdrawal, survive and give fresh backups.
The roster is recovered, and the stewards admit the operator again, as step 6 says. The app must still be unable to write, unless the plan has
mentioned the withdrawal. With --control the operator is admitted before the backups.

Cause: `repeat` in crates/recover/src/plan/lasting.rs drops, without a word, a record that would not count in the old roster, and
`Roster::check` counts a withdrawal only from a listed operator. The ticket stays in force, since an app's first ticket outlasts its operator.
The same rule drops the change of key of a node that was added since: `recover plan` then says "no answer from" that running node.
"""

from decreekit import *


def admit(net: Network) -> None:
    net.ok("operator", "admit", "late", "--key", "steward")


def is_stopped(net: Network) -> bool:
    code, _, why = net.text("write", "orders", "data")
    return code == 5 and "ticket" in why


with Network(3, ("--members", "3"), STILL) as net:
    founders, others = list(net.nodes), [join(net, name) for name in ("n4", "n5", "n6")]
    net.key("late")
    CONTROL and admit(net)
    files = nightly(net, founders)
    CONTROL or admit(net)
    time.sleep(3)
    net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", "late")[0]["ticket"])
    net.create("orders")
    save(net, "paid for", 3)
    move_namespace(net, "orders", others)
    net.ok("ticket", "withdraw", "me", "--key", "late")
    wait(lambda: is_stopped(net), 20) or setup_failed("the withdrawal does not stop the app")
    time.sleep(5)
    members = net.ok("ns", "show", net.id)[0]["members"]
    sorted(members) == ["n1", "n2", "n3"] or setup_failed(f"the roster is on {members}")

    cut_power(founders)
    power_on(founders, on_new_disks=founders)
    code, out, notes = net.text("recover", "plan", *files, *nightly(net, others), "--out", "plan", "--timeout", "4s")
    code and setup_failed(f"`recover plan` exits {code}: {last(notes)}")
    is_mentioned = "withdr" in (out + notes).lower()
    (why := carry_out(net)) and setup_failed(why)
    admit(net)
    time.sleep(15)
    stays = is_stopped(net)
    finish(
        not (stays or is_mentioned), f"the app stays stopped: {stays}. The plan mentions the withdrawal: {is_mentioned}"
    )
