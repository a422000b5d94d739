"""A takeover must not bring back settings that the owners had undone.

The promise: a lost setting is repeated "unless it lets strangers in", and "a retention that keeps less lapses once the namespace has
opened without it" (docs/clients.md). A saved write is never lost, and only entitled keys read a private namespace.

The steps: two namespaces each replace their recovery key in one change with another setting, `--max-age` or `--public`, and then undo
that setting. A recovery from an earlier backup loses it all. They reopen and take new writes. A second recovery also gets the later
backup, and the new recovery key takes over and resumes. It passes if the writes are kept, and are private. With --control the
recovery key is replaced in a change of its own.

The cause: `Thaw::before` in crates/member/src/lead/thaw.rs saves the whole lost change before a takeover, under a later stamp than its
own. `Resumption::settings` in crates/log/src/resumption.rs then takes the lost undoing for outdated.
"""

from catalogkit import reads
from decreekit import *


def lose_all(net, files):
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files)


with Network(3, THREE, STILL) as net:
    net.key("former"), net.key("fresh"), net.key("stranger")
    spaces = ledger, vault = [net.create(name, "--recovery", "former") for name in ("ledger", "vault")]
    early = nightly(net, net.nodes[:1], "early")
    for ns, setting, undoing in (ledger, "--max-age=10s", "--max-age=none"), (vault, "--public", "--public=false"):
        CONTROL and net.ok("ns", "set", ns, "--recovery", "fresh")
        net.ok("ns", "set", ns, setting, *([] if CONTROL else ["--recovery", "fresh"]))
        net.ok("ns", "set", ns, undoing)
    late = nightly(net, net.nodes[:1], "late")
    lose_all(net, early)
    for ns in spaces:
        net.ok("ns", "resume", ns)
        net.ok("write", ns, "an order")
    lose_all(net, nightly(net, net.nodes[:1], "now") + late)
    for ns in spaces:
        net.ok("ns", "recover", ns, "fresh", "--key", "fresh")
        net.ok("ns", "resume", ns, "--key", "fresh")
    time.sleep(15)
    kept = [
        one["data"] for one in net.ok("read", ledger, "--from", "earliest", "--key", "fresh") if one["kind"] == "data"
    ]
    is_public = reads(net, vault, "stranger")
finish(
    not kept or is_public,
    f"the ledger keeps {kept}, and a stranger {'reads' if is_public else 'cannot read'} the vault",
)
