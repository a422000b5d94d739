"""`--arrive` must not pass a copy whose `archive/` is cut short, since the manual then has the original deleted.

n3 is named lost, and a recovery from an older backup leaves out 20 saved writes. n3 returns and archives them, as their only
copy. Its folder is then moved, and the copying breaks off in the archive. After the manual's steps, the owner must still be
able to export those writes. With --control the copying breaks off in the journal.
"""

from chorekit import *
from decreekit import must_recover

with Network(3, THREE) as net:
    *others, node = net.nodes
    ns, data = net.create("orders"), node.folder / "data"
    back_up_all_of(net, others[0], file := net.home / "nightly.kwb", ns, save_marked(net, "early", 5))
    late = save_marked(net, "late", 20)
    time.sleep(7)
    cut_power(net.nodes)
    power_on(others, on_new_disks=others)
    must_recover(net, [file], "--lost", node.name, resume=["orders"])
    power_on([node])
    wait(lambda: most_kept(net, data / "archive", ns, late) == len(late), 60) or setup_failed("n3 archives nothing")
    node.stop()
    net.ok("node", "depart", "--config", node.config)
    shutil.copytree(old := data.rename(node.folder / "old"), data)
    cut = max(data.glob("journal/*.segment" if CONTROL else "archive/*.kwb"))
    os.truncate(cut, cut.stat().st_size // 4)
    if not (has_arrived := node.start("--arrive")):
        shutil.rmtree(data)
        shutil.copytree(old, data)
        node.start("--arrive") or setup_failed("a whole copy does not arrive")
    shutil.rmtree(old)
    kept = most_kept(net, data / "archive", ns, late)
finish(
    kept < len(late),
    f"the cut copy {'arrives' if has_arrived else 'is refused'}, and {kept} of {len(late)} archived writes are left",
)
