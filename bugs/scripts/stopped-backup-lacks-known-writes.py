"""A backup of a stopped node must hold the entries that the node knows to be committed.

Twenty writes are saved, and 2 s later all nodes are killed. One is backed up as it lies. It is then started alone, so that
it can learn nothing, and backed up again. The first file must hold as many entries as the second, unless the command
refused. After a refusal the kill is repeated on nodes that have been quiet for 12 s, and that backup must be made.
With --control the nodes get SIGTERM. A checkpoint can come between the writes and the kill, so it tries 3 times.
"""

from chorekit import *

with Network(3, THREE) as net:
    net.create("orders")
    pauses = [2, 2, 2]
    for attempt, pause in enumerate(pauses):
        node = net.leader("orders")
        back_up(net, node)
        save_marked(net, f"round {attempt}", 20)
        time.sleep(pause)
        for one in net.nodes:
            one.child.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
        for one in net.nodes:
            one.child.wait()
        code, said, why = net.run("node", "backup", f"stopped{attempt}.kwb", "--config", node.config)
        if code and (CONTROL or pause > 2):
            finish(True, f"the backup of a node that stopped {pause} s after its last write exits {code}: {why}")
        if code:
            pauses[attempt + 1 :] = [12]
            power_on(net.nodes)
            settle(net, "after a refused backup")
            continue
        node.start() or setup_failed("the node did not start")
        net.ok("node", "backup", f"alone{attempt}.kwb", "--config", node.config)
        stopped, alone = (net.ok("verify", f"{name}{attempt}.kwb")[0]["entries"] for name in ("stopped", "alone"))
        if stopped < alone:
            print(why)
            break
        power_on([one for one in net.nodes if one is not node])
        settle(net, "after a restart")
finish(
    stopped < alone,
    f"the stopped node's backup exits 0 with {stopped} entries. Started alone, the node backs up {alone}",
)
