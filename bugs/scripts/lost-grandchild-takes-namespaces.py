"""Restored members take a lost history's split for a living committee, and give up namespaces with all that was saved in them since.

n1, n2 and n3 are backed up. n4 joins, so the committee splits and some seats move. n4 is then lost for good, and the three are restored,
confirmed, and save new writes. A gateway that never held a seat, and was off meanwhile, is started again and is asked for some heads,
while the members' flushes take 30 ms.
It is a race, so the restore is tried up to four times. With --control the gateway was already off when n4 joined.
"""

from operatorkit import *

with Network(before_start=repair(review_every="2s")) as net:
    old = list(net.nodes)
    gateway = join(net, "gateway", drained=True)
    via = ("--node", old[0].url)
    ids = [net.create(f"lot{i}", "--public") for i in range(32)]
    time.sleep(2)

    def heads(node):
        codes, asks = {}, []
        for ns in ids:
            asks.append(background(lambda ns: codes.update({ns: get(f"{node.url}/v1/ns/{ns}/head?timeout=3s")[0]}), ns))
        [ask.join() for ask in asks]
        return [ns for ns in ids if codes[ns] != 200]

    def put_back(node):
        reboot_notes(node)
        shutil.rmtree(node.folder / "data")
        shutil.copytree(node.folder / "backup", node.folder / "data")

    for node in old:
        node.stop()
    for node in old:
        shutil.copytree(node.folder / "data", node.folder / "backup")
        node.start()
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum after the backup")
    CONTROL and gateway.stop()
    join(net, "n4")
    time.sleep(20)
    CONTROL or not heads(gateway) or setup_failed("the gateway does not serve")
    moved = {seat["committee"] for seat in net.nodes[-1].status()["replicas"]}
    committees = {seat["committee"] for node in running(net) for seat in node.status()["replicas"]}
    bits = lambda committee: f"{int(committee[:2], 16):08b}"[: int(committee.split("/")[1])]
    owner = lambda ns: max((one for one in committees if bits(ns[:2] + "/8").startswith(bits(one))), key=bits)
    # Those in a child's child that has moved.
    deep = [ns for ns in ids if owner(ns) in moved and bits(owner(ns)).count("1") > 1]
    deep or setup_failed("no grandchild has moved")
    for node in running(net):
        node.stop()
    shutil.copytree(gateway.folder / "data", gateway.folder / "backup")

    for attempt in range(1, 5):
        for node in running(net):
            node.stop(signal.SIGKILL)
        for node in old + [gateway] * (attempt > 1):
            put_back(node)
        for node in old:
            node.start()
        for node in old:
            net.ok("node", "confirm-restore", "--config", node.config)
        wait(lambda: net.text("status", *via)[0] == 0, 30) or setup_failed("the restore failed")
        for ns in ids:
            net.ok("write", ns, f"NEEDLE-{ns}", *via)
        gateway.start()
        time.sleep(2)
        slow = "strace -f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=30ms -p".split()
        tracers = [subprocess.Popen([*slow, str(node.child.pid)]) for node in old]
        net.children += tracers
        time.sleep(1)
        for ns in [ns for ns in ids if bits(owner(ns)).count("1") == 1]:
            background(get, f"{gateway.url}/v1/ns/{ns}/head?timeout=3s")
        time.sleep(0.06)
        for ns in deep:
            background(get, f"{gateway.url}/v1/ns/{ns}/head?timeout=3s")
            time.sleep(0.005)
        time.sleep(3)
        for tracer in tracers:
            tracer.terminate(), tracer.wait()
        time.sleep(4)
        if dead := heads(old[0]):
            break

    # What the manual says to do with the gateway, a restart and another confirmation bring nothing back.
    gateway.stop()
    for node in old:
        node.stop(), node.start()
    for node in old:
        net.ok("node", "confirm-restore", "--config", node.config)
    new_disk(gateway)
    time.sleep(10)
    print(net.text("status", "--committees", *via)[1])
    print("seats:", {node.name: [seat["committee"] for seat in node.status()["replicas"]] for node in old})
    dead = set(ids).intersection(*map(heads, old))
finish(
    bool(dead),
    f"in try {attempt}, {len(dead)} of {len(ids)} namespaces that saved a write after the restore are served by no member",
)
