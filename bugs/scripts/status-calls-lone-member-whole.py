"""`status` must not say that no committee lacks a member while one has a single member of the network's three.

Two nodes of three are lost, and the stewards recover onto the survivor. Every write is then saved on one disk.
`status` must count that committee as lacking members. It is also right for the plan to refuse.
With --control the two nodes come back on new disks before the plan, which then seats three.
"""

from decreekit import *

with Network(3, THREE) as net:
    net.create("orders")
    save(net, "early", 5)
    time.sleep(2)
    cut_power(lost := net.nodes[1:])
    if CONTROL:
        power_on(lost, on_new_disks=lost)
    code, _, why = make_plan(net, nightly(net, net.nodes[:1]), *(() if CONTROL else ("--lost", "n2,n3")))
    if code:
        finish(False, f"the plan refuses: {why}") if "member" in why else setup_failed(why)
    (why := carry_out(net, "orders")) and setup_failed(why)
    save(net, "late", 5)
    status = net.run("status")[1][0]
    short = [one["members"] for one in status["committees"] if len(one["members"]) < 3]
    said = net.text("status")[1]
finish(
    status["degraded"] < len(short), f"the committees of under three members are {short}, and `status` says {said!r}"
)
