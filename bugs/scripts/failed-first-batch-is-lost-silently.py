"""If a trim passes a batch that a group's command has failed to take, the next worker must fail, and not go on.

The failed batch is the group's first. A group that begins after the trim must still work.
With --control the group has taken entry 1 before.
"""

from nightkit import *

with Network(3) as net:
    ns, group = net.create("orders"), ("pipe", "orders", "--timeout", "30s", "--group")
    CONTROL and net.ok(*group, "mail", "--exec", "cat >/dev/null")
    saved = save(net, "bid", 10)
    net.text(*group, "mail", "--exec", "false")[0] or finish(True, "a worker whose command fails exits 0")
    net.ok("ns", "trim", "orders", "--below", max(saved))
    code, out, why = net.text(*group, "mail", "--exec", "cat")
    late = net.text(*group, "late", "--exec", "cat")
    (late[0] or "bid 9" not in late[1]) and finish(
        True, f"a group that begins after the trim exits {late[0]}: {late[2]}"
    )
    net.text(*group, "mail", "--seek", f"{ns}:{max(saved) - 1}")
    "bid 9" in net.text(*group, "mail", "--exec", "cat")[1] or finish(True, "the group does not go on after --seek")
    count = out.count('"data":"bid')
finish(code == 0 or count > 0, f"the next worker exits {code} with {count} of 10 bids, and says {why!r}")
