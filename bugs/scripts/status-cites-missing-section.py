"""Of three members one runs on a restored backup, one is healthy and one is lost. `status` sends the operator to `keelway recover --help`, which must work.
Any section of the manual that it cites must exist.
The manual is docs/ beside the kits, or KEELWAY_DOCS. With --control two members are restored and none is lost, which has other advice."""

import re

from operatorkit import *

DOCS = Path(os.environ.get("KEELWAY_DOCS") or Path(fieldnet.__file__).parents[2] / "docs")
manual = "".join(path.read_text() for path in DOCS.glob("*.md")) or setup_failed("set KEELWAY_DOCS")

with Network(3, before_start=repair(balance=False)) as net:
    net.create("lot"), net.ok("write", "lot", "a bid")
    for node in net.nodes:
        node.stop()
    for node in net.nodes[: 1 + CONTROL]:
        data = node.folder / "data"
        shutil.copytree(data, node.folder / "backup"), shutil.rmtree(data), (node.folder / "backup").rename(data)
        reboot_notes(node)
    for node in net.nodes[: 2 + CONTROL]:
        node.start() or setup_failed(node.log()[-300:])
    time.sleep(6)
    code, said, _ = net.text("status", "--timeout", "10s")
    code == 4 or setup_failed(f"status exits {code}")
    cited = set(re.findall(r'see "([^"]+)" in the manual', said))
    missing = [title for title in cited if title.lower() not in manual.lower()]
    "`keelway recover --help`" in said or finish(True, f"status does not cite `keelway recover --help`: {said!r}")
    code = net.text("recover", "--help")[0]
finish(
    code != 0 or bool(missing),
    f"status cites `keelway recover --help`, which exits {code}, and the sections {sorted(cited)}, of which the manual lacks {missing}",
)
