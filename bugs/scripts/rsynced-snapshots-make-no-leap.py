"""A whole network is put back with `rsync -a --delete` from snapshots of its running nodes, and confirmed. No node notices, so the term makes no leap.
One member is later put back from a later snapshot, of the undone history. It keeps the lost entries, and rejoins.

The lead goes to it, and another member's disk is replaced: the lost entries then replace saved writes. With --no-transfer the lead is left alone.
With --stop that other member is only stopped, after a yes from `ok-to-stop`, and the namespace stalls.
With --control each data folder is deleted before the same rsync. With --more, 30 writes are lost in place of 3.
With --inplace rsync overwrites the files. With --no-origin it leaves `origin` alone, as a restore of only the journal and the tables does.
"""

from operatorkit import *

shutil.which("rsync") or setup_failed("no rsync")
LOST, SAVED = (30, 3) if "--more" in sys.argv else (3, 3)
FLAGS = [flag for word, flag in [("--inplace", "--inplace"), ("--no-origin", "--exclude=/origin")] if word in sys.argv]


def rsync(source, target):
    subprocess.run(["rsync", "-a", "--delete", *FLAGS, f"{source}/", f"{target}/"], check=True)


with Network() as net:
    n1, n2, n3 = net.nodes
    net.create("orders", "--public")
    net.ok("write", "orders", "before")

    def snapshot(name):
        """The pause stands for an atomic snapshot."""
        time.sleep(1.2)
        for node in net.nodes:
            node.child.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        for node in net.nodes:
            rsync(node.folder / "data", node.folder / name)
        for node in net.nodes:
            node.child.send_signal(signal.SIGCONT)
        time.sleep(1.2)

    def put_back(nodes, name):
        for node in nodes:
            node.stop()
        for node in nodes:
            reboot_notes(node)
            if CONTROL:
                shutil.rmtree(node.folder / "data")
            rsync(node.folder / name, node.folder / "data")
            node.start() or setup_failed("it did not start: " + node.log()[-300:])

    def write(data):
        code, lines, _ = net.run("write", "orders", data, "--timeout", "10s")
        if code == 0:
            saved.append((lines[0]["seq"], data))
        else:
            print("a write exits", code, lines)

    def read(node):
        code, entries, err = net.run("read", "orders", "--node", node.url, "--timeout", "5s")
        return code, {one["seq"]: one["data"] for one in entries if one.get("kind") == "data"}, err[-200:]

    snapshot("monday")
    for i in range(LOST):
        net.ok("write", "orders", f"lost {i}")
    time.sleep(7)  # Until a checkpoint holds them.
    snapshot("tuesday")
    put_back(net.nodes, "monday")
    time.sleep(6)
    unasked = net.text("status")[0] == 0
    print("went on before any confirmation:", unasked)
    for node in net.nodes:
        net.ok("node", "confirm-restore", "--config", node.config)
    saved = []
    for i in range(SAVED):
        write(f"saved {i}")
    put_back([n3], "tuesday")
    # Until the log is longer than the lost one was.
    net.create("other")
    for _ in range(60):
        net.ok("write", "other", "x")
    wait(lambda: not n3.status()["replicas"][0]["gated"], 20) or setup_failed("n3 did not rejoin")
    print("status:", net.text("status")[:2])
    verdict = net.text("node", "ok-to-stop", "n1")
    print("ok-to-stop n1:", verdict)
    verdict[0] == 0 or setup_failed("n1 may not stop")
    if "--stop" not in sys.argv:
        if "--no-transfer" not in sys.argv:
            admin(net.leader("other"), "/transfer", {"committee": "00/0", "to": key_of(n3)})
        time.sleep(1)
        new_disk(n1)
        time.sleep(20)
    else:
        n1.stop()
        time.sleep(2)
    reads = [read(node) for node in running(net)]
    print("reads:", reads)
    before = list(saved)
    write("after")
    reads += [read(node) for node in running(net)]
    print("reads:", reads[len(reads) // 2 :], "\nstatus:", net.text("status")[:2])
    for node in net.nodes:
        print(node.name, "runs:", node.alive(), complaints(node)[-3:])
wrong = sorted(
    {(seq, data, log.get(seq)) for code, log, _ in reads if code == 0 for seq, data in before if log.get(seq) != data},
    key=str,
)
codes = [one[0] for one in reads]
finish(
    unasked or bool(wrong) or any(codes) or saved == before,
    f"went on unconfirmed: {unasked}; saved {saved[-4:]}; (number, saved, read) that differ: {wrong[:4]}; reads exit {codes}",
)
