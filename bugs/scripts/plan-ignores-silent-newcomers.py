"""A plan must not replace a committee for want of nodes that it neither names nor was told are lost.

Two newcomers with slow disks crash, and lose nothing, just as a move to them begins. A steward plans with no --lost, and
must be told to start them. With --control they crash three seconds later.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    old, crashed = net.nodes[:], [join(net, f"n{number}") for number in (4, 5)]
    committee = net.create("orders") + "/256"
    move_namespace(net, "orders", old)
    lead(net, old[0], committee)
    save(net, "saved", 5)
    for node in crashed:
        slow = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=300ms", "-o", "/dev/null"]
        command = ["strace", "-f", "-qq", *slow, "-p", str(node.child.pid)]
        net.children.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    time.sleep(1)
    aim = {"committee": committee, "nodes": [key_of(node) for node in (old[0], *crashed)]}
    wait(lambda: 200 <= admin(old[0], "/move", aim)[0] < 300, 20) or setup_failed("the move is refused")
    end = time.monotonic() + 30
    while not any(seat["outgoing"] for seat in old[0].status()["replicas"]):
        time.monotonic() < end or setup_failed("the move does not begin")
    time.sleep(3 * CONTROL)
    for node in crashed:
        node.child.kill()
    code, made, why = plan(net, sources=old)
    is_replaced = not code and not made[0]["lost"]
    if is_replaced:
        print(net.text("sign", "plan", "--key", "steward")[1])
        net.ok("recover", "apply", "plan", "--timeout", "20s")
    power_on(crashed)
    written = net.run("write", "orders", "next", "--timeout", "20s")[1][0]
finish(is_replaced, f"the plan exits {code} ({why}), and once both are back a write is {written['reason'] or 'saved'}")
