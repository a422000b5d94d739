"""A few thousand lost committees must be recoverable, as "a few thousand namespaces a node" may each have their own.

4,000 namespaces have their own committees on n1, n2 and n3. Their parent moves to n1, n4 and n5. Then n2 and n3 lose
their disks. A plan may take all the committees or some. Seeding them all is slow, so the script only waits until one
namespace is served again. With --control there are 40 namespaces.
"""

from decreekit import *

COUNT, END = 40 if CONTROL else 4000, time.monotonic() + 420
with Network(3, (*THREE, "--own-committees"), repair(balance=False)) as net:
    survivor, *lost = net.nodes
    names = [f"lot-{number}" for number in range(COUNT)]
    made = {one["ns"] for one in net.ok("ns", "create", "-", "--timeout", "100s", stdin="\n".join(names) + "\n")}

    def are_born() -> bool:
        time.sleep(1)
        return all(sum(bool(seat["leader"]) for seat in node.status()["replicas"]) > COUNT for node in net.nodes)

    wait(are_born, 150) or setup_failed("the committees were not born")
    move(net, "00/0", [survivor, join(net, "n4"), join(net, "n5")]) or setup_failed("the parent did not move")
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    code, lines, why = net.run("recover", "plan", *nightly(net, net.nodes, "now"), "--out", "plan", limit=240)
    code and finish(True, f"with {COUNT} committees lost, `recover plan` exits {code}: {last(why)}")
    net.ok("sign", "plan", "--key", "steward")
    net.spawn("recover", "apply", "plan", "--timeout", "20s")
    decreed = [new["committee"].partition("/")[0] for new in lines[0]["committees"]]
    sample = next((ns for ns in decreed if ns in made), min(made))
    is_served = wait(lambda: net.text("read", sample, "--timeout", "3s")[0] == 0, END - time.monotonic())
finish(
    not is_served, f"{len(decreed)} committees are decreed, and the first {'serves' if is_served else 'does not serve'}"
)
