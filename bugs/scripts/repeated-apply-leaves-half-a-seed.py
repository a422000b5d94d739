"""A repeated `recover apply` that exits 0 must leave no part of a seed on a node that has no seat.

`apply` is interrupted while the members load the seed, and one of them is down for the second run. The namespace is
moved off that node. It returns, `apply` is repeated, and the owner deletes the namespace.
With --control the move comes after the repeat.
"""

from restorekit import *


def holds(node: Node) -> bool:
    return subprocess.run(["grep", "-rqa", "a secret", node.folder / "data/journal"]).returncode == 0


def written(node: Node) -> int:
    return int(Path(f"/proc/{node.child.pid}/io").read_text().split("wchar:")[1].split()[0])


with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    site = [join(net, f"n{number}") for number in (4, 5, 6)]
    net.create("orders")
    move_namespace(net, "orders", site)
    save(net, "a secret" + "s" * 20_000, 2000)
    time.sleep(2)
    nightly = back_up(net, site[0]).rename(net.home / "nightly.kwb")
    cut_power(site)
    power_on(site, on_new_disks=site)
    code, made, why = plan(net, str(nightly))
    code and setup_failed(f"the plan failed: {why}")
    (new,) = made[0]["committees"]
    names = [member["name"] for member in new["members"]]
    *others, crashed = [node for node in net.nodes if node.name in names]
    others.append(next(node for node in net.nodes if node.name not in names))
    net.ok("sign", "plan", "--key", "steward")
    before, apply = written(crashed), net.spawn("recover", "apply", "plan", "--timeout", "20s")
    while written(crashed) < before + 8e6 and apply.poll() is None:
        time.sleep(0.002)
    apply.kill()
    time.sleep(7)
    crashed.stop(signal.SIGKILL)
    net.ok("recover", "apply", "plan", "--timeout", "20s")
    CONTROL or move(net, new["committee"], others) or setup_failed("the move does not end")
    crashed.start()
    code, out, why = net.text("recover", "apply", "plan", "--timeout", "20s")
    print(f"the repeat exits {code}: {out.strip()} {why}", flush=True)
    net.ok("ns", "resume", "orders", "--timeout", "20s")
    move(net, new["committee"], others) or setup_failed("the move does not end")
    net.ok("ns", "delete", "orders", "--era", 1)
    wait(lambda: not holds(crashed), 90)
    held = back_up(net, crashed).read_bytes().count(b"a secret")
    holders = [node.name for node in net.nodes if holds(node)]
finish(
    held or crashed.name in holders,
    f"after the deletion, {holders} have its payloads on disk, and a fresh backup of {crashed.name} holds {held} of them",
)
