"""A namespace that was recovered from a full member must come through a move and a second recovery.

A full member drops 9 trimmed entries, and is the only survivor. The owner resumes, fresh backups are taken, and the
committee moves. 50 more writes are saved, and two disks are lost. With --control the owner trims again after resuming.
"""

from recordkit import *


def scene(net):
    nodes = net.found(count=6, small_disks=True)
    first, full = nodes[:3], nodes[2]
    ns = net.run("ns", "create", "lot")["ns"]
    committee = net.place(ns, first)

    def write(word, count):
        lines = "".join(f"<{word} {number}>\n" for number in range(count))
        net.command("write", "lot", "--lines", stdin=lines).check_returncode()

    def back_up(node, name):
        said = net.run("node", "backup", f"{name}.kwb", "--config", node.folder / "node.toml", "--replace")
        return said, (net.folder / f"{name}.kwb").read_bytes()

    def lose_and_recover(lost, *earlier):
        for node in lost:
            node.stop()
        full.leave_free(1500)
        for node in lost:
            shutil.rmtree(node.data)
            node.lose_notes()
            node.start("--new-disk")
        until("all run", lambda: all(node.status() for node in nodes))
        time.sleep(2)
        for node in nodes:
            back_up(node, node.name)
        files = [f"{node.name}.kwb" for node in nodes]
        plan = net.run("recover", "plan", *files, *earlier, "--out", "plan", "--replace")
        print("passed over:", plan["passed_over"], flush=True)
        net.run("sign", "plan")
        net.run("recover", "apply", "plan")
        net.run("ns", "resume", "lot", "--timeout", "30s")

    write("early", 100)
    until("the member has all", lambda: b"<early 99>" in back_up(full, "probe")[1])
    full.leave_free(200)
    until("it is left behind", lambda: write("more", 1) or full.replica(committee).get("too_full"))
    net.run("ns", "trim", "lot", "--below", 10)
    until("it drops them", lambda: time.sleep(1) or b"<early 0>" not in back_up(full, "probe")[1], 80)
    lose_and_recover(first[:2])
    CONTROL and net.run("ns", "trim", "lot", "--below", 10)
    leader, seat = until("it has a leader", lambda: net.seat(ns))
    back_up(leader, "fresh")
    second = [node for node in nodes if node.key not in seat["members"]]
    if second[0] is full:
        # It is still short of room, and would hand the lead on.
        second[:2] = second[1], full
    net.place(ns, second)
    write("late", 50)
    time.sleep(2)
    print("the survivor's backup:", back_up(second[2], "probe")[0], flush=True)
    lose_and_recover(second[:2], "fresh.kwb")
    kept = net.command("read", "lot").stdout.count("<late")
    return kept < 50, f"{kept} of the 50 writes that the survivor held remain"


main(scene)
