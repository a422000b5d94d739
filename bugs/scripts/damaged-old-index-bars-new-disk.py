"""A node whose 0.2.0 index has one wrong bit is told that its disk failed, and `--new-disk` refuses it too.

With --control the bit is in a table of the index, where the damage is reported as such.
"""

from operatorkit import *

NEW = fieldnet.BIN
use_binary(os.environ["KEELWAY_OLD_BIN"])
with Network() as net:
    net.create("orders")
    net.ok("write", "orders", "--lines", stdin="a bid\n" * 100)
    for node in net.nodes:
        node.stop()
    node = net.nodes[0]
    folder = node.folder / "data/index/keyspaces/0"
    path, at = (min((folder / "tables").iterdir()), 50) if CONTROL else (folder / "current", 3)
    data = bytearray(path.read_bytes())
    data[at] ^= 1
    path.write_bytes(data)
    use_binary(NEW)
    for other in net.nodes[1:]:
        other.start()
    node.start() and setup_failed("the damage was not met")
    print(node.log().splitlines()[-1])
    is_cured = node.start("--new-disk")
    said = node.log().splitlines()[-1][:200]
finish(not is_cured, "with --new-disk: " + said)
