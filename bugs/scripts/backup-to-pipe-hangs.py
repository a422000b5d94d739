"""A backup to a named pipe, which a compressor reads, must reach that reader or be refused. It must not hang.

With --control the path is a plain file.
"""

from nightkit import *

with Network(3) as net:
    node, path, piped = net.nodes[0], net.home / "to-compressor", net.home / "piped.kwb"
    net.create("orders")
    saved = save(net, "bid", 20)
    whole_backup(net, node, saved)
    if not CONTROL:
        os.mkfifo(path)
        net.children.append(reader := subprocess.Popen(["cat", path], stdout=piped.open("wb")))
    child = net.spawn(*job(node, path))
    ends(child, 45) or finish(
        True, f"the backup still runs after 45 s, and the pipe's reader has {piped.stat().st_size} bytes"
    )
    CONTROL or ends(reader, 5)
    has_arrived, is_kept = gives_back(net, path if CONTROL else piped, saved), CONTROL or path.is_fifo()
    is_refused = child.returncode > 0 and not CONTROL
finish(
    not (is_kept and (is_refused or has_arrived)),
    f"the backup exits {child.returncode}; it has arrived: {has_arrived}; the path is what it was: {is_kept}",
)
