"""A node that knows of a birth which a restore has lost comes to lead the parent, and hands a namespace to a committee that does not exist.

n1, n2 and n3 are backed up. `orders` gets a committee of its own on the same three, and is read through n4, which has no seat and never stops.
The three are restored and confirmed beside n4, and new writes are saved. n1 is then drained, so n4 takes its seat, and n4 comes to lead.
With --split the birth is that of a shared committee, which n4 learns from the roster. With --control `orders` is not read through n4.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    n1, n2, n3 = old = list(net.nodes)
    n4 = join(net, "n4")
    via = ("--node", n2.url)
    ns = net.create("orders", "--public", *via)
    time.sleep(2)
    for node in old:
        node.stop()
    for node in old:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 30) or setup_failed("no quorum after the backup")
    if "--split" in sys.argv:
        for node in old:
            admin(node, "/carve", {"prefix": f"{ns[:2]}/8"})
        time.sleep(8)
    else:
        net.ok("ns", "set", "orders", "--own-committee", *via)
        wait(lambda: net.ok("ns", "show", "orders", *via)[0]["own_committee"], 20) or setup_failed("no birth")
        CONTROL or get(f"{n4.url}/v1/ns/{ns}/head")[0] == 200 or setup_failed("n4 does not serve")
    time.sleep(2)

    for node in old:
        node.stop(signal.SIGKILL)
    for node in old:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start()
    time.sleep(10)
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    wait(lambda: net.text("status")[0] == 0, 30) or setup_failed("the restore failed")
    time.sleep(5)
    saved = [net.ok("write", "orders", f"saved {i}", *via)[0]["seq"] for i in range(5)]
    held = lambda: {node.name: [seat["committee"][:4] for seat in node.status()["replicas"]] for node in net.nodes}
    print(net.text("status", *via)[1], held())

    net.ok("node", "drain", "n1", "--wait", "--key", "op-n1", "--timeout", "30s", *via)
    time.sleep(3)
    # Any restart of the leader could do this.
    while not n4.status()["replicas"][0]["leads"]:
        for node in n2, n3:
            admin(node, "/transfer", {"committee": "00/0", "to": key_of(n4)})
        time.sleep(0.5)
    time.sleep(10)
    print(net.text("status", *via)[1], held())
    for node in net.nodes:
        node.stop(), node.start()
    time.sleep(8)
    codes = [get(f"{node.url}/v1/ns/{ns}/head?timeout=3s")[0] for node in net.nodes]
    code, _, why = net.text("read", "orders", *via)
finish(
    code != 0,
    f"entries {saved} were saved after the restore. After restarts the nodes answer {codes}, and a read exits {code} {why}",
)
