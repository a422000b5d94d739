"""`recover apply` must not say that an era has begun when most of its members hold no seat.

The two replacement disks are swapped again while they load the seed. If `apply` or its repeat then succeeds, the owner must
be able to resume. If both stop, a second plan must work. With --control the disks are not swapped.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor, *emptied = site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    settle(net, "after the move")
    saved = save(net, "s" * 20_000, 1500)
    time.sleep(2)
    cut_power(emptied)
    power_on(emptied, on_new_disks=emptied)
    make_plan(net, files := nightly(net, [survivor], "now"))[0] and setup_failed("the plan failed")
    net.ok("sign", "plan", "--key", "steward")
    apply = apply_until_loading(net, emptied[0])
    if not CONTROL:
        apply.send_signal(signal.SIGSTOP)  # A larger seed would leave as much time.
        cut_power(emptied)
        power_on(emptied, on_new_disks=emptied)
        wait(lambda: all(node.status()["roster_root"] == survivor.status()["roster_root"] for node in emptied), 15)
        apply.send_signal(signal.SIGCONT)
    first = apply.wait()
    code, said, why = net.text("recover", "apply", "plan")
    if first and code:
        print("the repeat stops:", last(why))
        code, _, why = make_plan(net, files + nightly(net, net.nodes, "again"))
        (why := why if code else carry_out(net)) and finish(True, f"the second plan: {why}")
    code, _, why = net.text("ns", "resume", "orders", "--timeout", "30s")
    code and finish(
        True, f"`apply` exited {first}, its repeat said {said.strip()!r}, and `ns resume` exits {code}: {last(why)}"
    )
    kept = read_at(net, survivor, seconds=20) or {}
finish(kept != saved, f"{len(kept)} of {len(saved)} saved writes are served")
