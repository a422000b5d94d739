"""A later plan must find running members that the recovered roster does not list, also while that roster answers.

Three nodes join and take `orders`. The roster is recovered from an older backup, and nobody has repeated `node add` yet.
Another committee then loses two nodes, and the steward plans with --lost-silent. With --control that backup lists all.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    founders, early = net.nodes[:], [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    net.create("other")
    move_namespace(net, "other", early)
    time.sleep(1)
    nightly = back_up(net, founders[0]).rename(net.home / "nightly.kwb")
    steward = shutil.copytree(net.home / "home", net.home / "steward")
    late = [join(net, f"n{number}") for number in (7, 8, 9)]
    move_namespace(net, "orders", late)
    saved = save(net, "early", 5)
    if CONTROL:
        time.sleep(1)
        nightly = back_up(net, founders[0]).rename(nightly)
    net.env["KEELWAY_HOME"] = str(steward)
    cut_power(founders)
    power_on(founders, on_new_disks=founders)
    first = recover(net, flags=[str(nightly)])
    keepers = [member["name"] for member in first["committees"][0]["members"]]
    time.sleep(5)
    cut_power(sorted(early, key=lambda node: node.name in keepers)[:2])
    print(plan(net)[::2])
    code, made, why = plan(net, "--lost-silent")
    code and setup_failed(f"the second plan failed: {why}")
    lost = [node.name for node in late if key_of(node) in [one["key"] for one in made[0]["lost"]]]
    saved |= save(net, "late", 20)
    net.ok("sign", "plan", "--key", "steward")
    print("`apply` gives", net.text("recover", "apply", "plan", "--timeout", "20s"))
    kept = read_at(net, founders[0], seconds=20) or {}
finish(
    kept != saved, f"the plan names the running nodes {lost} lost, and {len(kept)} of {len(saved)} saved writes remain"
)
