"""A lost node that returns must rejoin, and not replace the present committee by an earlier decree with a higher era.

Either of two stewards can sign alone. One recovers the network. After another disaster the other does so from the same
backup, and names the third node lost. That node returns once twenty writes are saved. With --control one steward does both.
"""

from restorekit import *


def draft(net: Network, steward: str, *flags: str | Path) -> int:
    env = {"KEELWAY_HOME": str(net.home / steward)}
    command = ("recover", "plan", *flags, "--key", steward, "--out", "plan", "--replace", "--timeout", "2s")
    return net.ok(*command, env=env)[0]["era"]


def decree(net: Network, steward: str, *flags: str | Path) -> int:
    era, homes = draft(net, steward, *flags), {name: {"KEELWAY_HOME": str(net.home / name)} for name in stewards}
    env, (other, other_env) = homes.pop(steward), homes.popitem()
    net.ok("sign", "plan", "--key", steward, env=env)
    if net.text("recover", "apply", "plan", "--timeout", "20s", env=env)[0]:
        net.ok("sign", "plan", "--key", other, env=other_env)
        net.ok("recover", "apply", "plan", "--timeout", "20s", env=env)
    net.ok("ns", "resume", "orders", "--timeout", "20s", env=env)
    return era


with Network(3, ("--no-tickets", "--members", "3")) as net:
    *two, third = net.nodes
    stewards = ["steward", "deputy"]
    net.key("deputy")
    net.ok("ns", "rotate", net.id, *stewards, "--threshold", "1", "--key", "steward")
    net.create("orders")
    time.sleep(1)
    nightly = back_up(net, third).rename(net.home / "nightly.kwb")
    for steward in stewards:
        shutil.copytree(net.home / "home", net.home / steward)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    low, high = sorted(stewards, key=lambda steward: draft(net, steward, nightly))
    eras = [decree(net, high, nightly)]

    time.sleep(1)
    cut_power(net.nodes)
    power_on(two, on_new_disks=two)
    eras.append(decree(net, high if CONTROL else low, nightly, "--lost", third.name))
    saved = save(net, "saved", 20)
    power_on([third])
    time.sleep(5)
    is_stopped = read_at(net, two[0], seconds=20) is None
    if is_stopped:
        eras.append(decree(net, low, *(back_up(net, node) for node in net.nodes)))
    kept = read_at(net, two[0], seconds=20) or {}
finish(
    is_stopped or kept != saved,
    f"the eras are {eras}, the return stops the network: {is_stopped}, and {len(kept)} of {len(saved)} saved writes remain",
)
