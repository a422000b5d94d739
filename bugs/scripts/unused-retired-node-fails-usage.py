"""Once any node has been retired, `keelway usage` exits 4 for ever, even for an app that came later.

Promise: exit 4 is an unknown outcome, which another try can cure (docs/cli.md). Under 0.6.0 this `usage` exits 0.

Steps: a fourth node joins, is retired and is stopped. Only then does an app get its first ticket, create a namespace and write.
Its counts are complete, so `usage` must exit 0 within 40 s. With --control the fourth node stays.

Cause: `usage::gather` (crates/ops/src/usage.rs) names every retired listing of the roster as missing, whenever it was retired.
"""

from connectorskit import *

with Network(found=()) as net:
    join(net, "new")
    if not CONTROL:
        net.ok("node", "retire", "new", "--key", "op-new", "--wait", "--timeout", "90s")
        net.nodes[-1].stop()
    net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", "op-n1")[0]["ticket"])
    net.create("lot")
    net.ok("write", "lot", "a bid")
    wait(lambda: net.run("usage")[0] == 0, 40)
    code, totals, _ = net.run("usage")
    finish(
        code != 0,
        f"for an app that came after the retirement, `usage` exits {code}, and lacks {totals[0].get('missing')}",
    )
