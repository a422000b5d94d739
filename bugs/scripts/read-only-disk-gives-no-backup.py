"""A stopped node whose file system has turned read-only, with every byte intact, must still give a backup.

It needs a mount namespace of its own. With --control the mount stays writable.
"""

import os, sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})

from nightkit import *

with Network(3) as net:
    node, file = net.nodes[0], net.home / "now.kwb"
    net.create("orders")
    saved, data = save(net, "bid", 20), node.folder / "data"
    whole_backup(net, node, saved)
    node.stop()
    subprocess.run(["mount", "--bind", "-o", "rw" if CONTROL else "ro", data, data], check=True)
    try:
        code, _, why = net.text(*job(node, file))
    finally:
        subprocess.run(["umount", data], check=True)
    is_whole = code == 0 and gives_back(net, file, saved)
finish(
    not is_whole,
    f"the backup exits {code}, and gives back the saved writes: {is_whole}. {why.replace(str(node.folder), '')}",
)
