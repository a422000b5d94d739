"""Another user of the host must not be able to have a node's files replaced.

The operator's job saves its backup in a sticky folder like /var/tmp, where a link of that name belongs to the user
`nobody` and leads to a segment of the node's journal. The job may fail, but the node must start again afterwards.
With --control there is no link.
"""

from decreekit import *

NOBODY = 65534

with Network(3, THREE, STILL) as net:
    node = net.nodes[0]
    net.create("orders")
    save(net, "bid", 20)
    (shared := net.home / "tmp").mkdir()
    shared.chmod(0o1777)
    file = shared / "n1.kwb"
    if not CONTROL:
        file.symlink_to(node.folder / "data/journal/0000000001.segment")
        os.lchown(file, NOBODY, NOBODY)
    code, out, why = net.text("node", "backup", file, "--config", node.config, "--replace")
    print("the job:", code, out.strip(), why)
    node.stop()
    starts = node.start()
    starts or print("n1:", last(node.log()))
finish(not starts, f"the job exits {code}, and the node {'starts' if starts else 'no longer starts'}")
