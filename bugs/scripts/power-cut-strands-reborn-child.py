"""A power cut just as a lost child is born again leaves its birth on record and the child on no member.

n1, n2 and n3 are backed up. `orders` gets a committee of its own on the same three, and is read through a gateway. The three are restored and
confirmed, and save new writes. Their flushes take 50 ms. The gateway is asked for `orders`, and all three are killed a moment later.
With --control they are killed 5 s later.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s", balance=False)) as net:
    old = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    via = ("--node", old[0].url)
    ns = net.create("orders", "--public", *via)
    head = lambda node: get(f"{node.url}/v1/ns/{ns}/head?timeout=3s")[0]
    time.sleep(2)
    for node in old:
        node.stop()
    for node in old:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 30) or setup_failed("no quorum after the backup")
    net.ok("ns", "set", "orders", "--own-committee", *via)
    wait(lambda: net.ok("ns", "show", "orders", *via)[0]["own_committee"], 20) or setup_failed("no birth")
    head(gateway) == 200 or setup_failed("the gateway does not serve")

    for node in old:
        node.stop(signal.SIGKILL)
    for node in old:
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        (node.folder / "backup").rename(node.folder / "data")
        node.start()
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    wait(lambda: net.text("status", *via)[0] == 0, 30) or setup_failed("the restore failed")
    saved = [net.ok("write", "orders", f"saved {i}", *via)[0]["seq"] for i in range(5)]
    time.sleep(8)

    slow = "strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=50ms -p".split()
    net.children += [subprocess.Popen([*slow, str(node.child.pid)], stderr=subprocess.DEVNULL) for node in old]
    time.sleep(1)
    leader = next(node for node in old if node.status()["replicas"][0]["leads"])
    last = lambda: leader.status()["replicas"][0]["last_index"]
    before, end = last(), time.monotonic() + 10
    background(head, gateway)
    while last() < before + 2:  # The carve-out, and the record of the birth.
        time.monotonic() < end or setup_failed("the child was not born again")
    time.sleep(5 if CONTROL else 0.02)
    for node in old:
        node.child.kill()
    for node in old:
        node.child.wait()
    for node in old:
        reboot_notes(node)
        node.start()
    time.sleep(20)
    print(net.text("status", *via)[1], "seats:", [len(node.status()["replicas"]) for node in old])
    code, _, why = net.text("read", "orders", *via)
finish(code != 0, f"entries {saved} were saved after the restore. After the power cut a read exits {code} {why}")
