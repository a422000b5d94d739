"""A revocation that a plan's backup holds must be in force when the namespace opens, also if `apply` was interrupted.

As in passed-over-copy-loses-revocation, but the second `apply` is killed once most members have their seats. The owner
resumes, as the answer `frozen` advises, and again after the repeat of `apply`. With --control it waits for that repeat.
"""

from closingkit import *

with Network(*THREE) as net:
    ns, cheat = net.create("lot", "--open"), net.key("cheat")
    save(net, "bid", 3, ns)
    early = take_backup(net, "early", ns)
    net.ok("revoke", ns, cheat)
    late = take_backup(net, "late", ns)
    recover_from(net, early, ns)
    resumed = take_backup(net, "resumed", ns)
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    make = ("recover", "plan", resumed, late, "--out", "plan", "--replace", "--timeout", "4s")
    wait(lambda: net.text(*make)[0] == 0, 20) or net.ok(*make)
    net.ok("sign", "plan", "--key", "steward")
    apply = net.spawn("recover", "apply", "plan")
    while sum(bool(node.status()["replicas"]) for node in net.nodes) < 2 and apply.poll() is None:
        pass
    apply.kill()
    apply.wait() or setup_failed("`apply` ended before it was killed")
    CONTROL or print("before the repeat:", net.text("ns", "resume", ns, "--timeout", "10s"))
    net.ok("recover", "apply", "plan", "--timeout", "30s")
    net.ok("ns", "resume", ns, "--timeout", "30s")
    told = bid(net, ns, "bid", "--key", "cheat")
finish(told["outcome"] == "saved", f"the revoked key's bid is {told['outcome']} ({told['reason']})")
