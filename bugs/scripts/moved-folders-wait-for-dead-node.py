"""A committee whose members all have their data must come back without a decree after their folders are moved.

n4 holds no seat, and is dead. The three members' folders are moved as docs/operators.md says. The operators then try all
that the manual offers short of a decree: they vouch, and retire n4. With --control the members only reboot.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    members, dead = list(net.nodes), join(net, "n4")
    net.create("orders")
    saved = save(net, "old", 5)
    settle(net, "at first")
    cut_power([dead])
    for node in members:
        node.stop()
    for node in members:
        reboot_notes(node)
        moves = not CONTROL and net.text("node", "depart", "--config", node.config)[0] == 0
        if moves:
            (node.folder / "data").rename(node.folder / "old")
            shutil.copytree(node.folder / "old", node.folder / "data")
            shutil.rmtree(node.folder / "old")
        node.start(*["--arrive"] * moves) or setup_failed(f"{node.name} did not start: {node.log()[-300:]}")

    def try_all() -> Saved | None:
        global vouched
        vouched = [net.text("node", "vouch", "--config", node.config) for node in members]
        net.text("node", "retire", dead.name, "--key", dead.operator, "--timeout", "3s")
        return read_at(net, members[0])

    kept = read_at(net, members[0], seconds=10) or wait(try_all, 30)
    kept == saved and finish(False, "the committee serves again")
    print(net.text("status")[1])
    print("`recover plan`:", make_plan(net, nightly(net, members, "now"))[2])
finish(
    True, f"three whole members serve nothing after 40 s, and `node vouch` says: {last(vouched[0][1] + vouched[0][2])}"
)
