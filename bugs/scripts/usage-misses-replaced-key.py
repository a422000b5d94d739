"""`keelway usage` must exit 0 while every node answers, also after one has replaced its key.

With --control none has.
"""

from restorekit import *

with Network(5, found=()) as net:
    net.create("orders", "--ticket", net.text("ticket", "issue", "me", "--key", "op-n1")[1].strip())
    if not CONTROL:
        net.ok("node", "rotate-key", "--config", net.nodes[0].config, "--key", "op-n1")
    is_whole = wait(lambda: net.text("usage", "me")[0] == 0, 20)
    code, _, why = net.text("usage", "me")
finish(not is_whole, f"with all nodes running, `usage` exits {code}. {why}")
