"""`--new-disk` must cure a founder's folder whose journal has lost its segments, as it cures other damage.

n1 has run and saved writes. Its journal's files then vanish, as after a repair of the file system, and its index stays.
The node must refuse a plain start, and start with --new-disk. With --control the index's files vanish instead.
"""

from decreekit import *

with Network(3, THREE) as net:
    node = net.nodes[0]
    net.create("orders")
    save(net, "early", 10)
    node.stop()
    for file in (node.folder / "data" / ("tables" if CONTROL else "journal")).iterdir():
        file.unlink()
    node.start() and finish(True, "the damaged folder starts")
    is_cured = node.start("--new-disk")
    said = last(node.log())
finish(not is_cured, "--new-disk starts" if is_cured else f"--new-disk says {said!r}")
