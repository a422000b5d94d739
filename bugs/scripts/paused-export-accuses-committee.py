"""An export that spans a recovery must not report that the committee has broken a promise.

Five exports are held, each before another of its requests. Meanwhile a recovery loses a grant, and the owner resumes. Each
may succeed, or fail as one that is worth another try, or blame the recovery. With --control the recovery loses nothing.
"""

import itertools
import re

from closingkit import *


def held_export(net: Network, ns: str, number: int, goes_on: threading.Event) -> subprocess.Popen:
    """An export that is stopped before its message of this number about `ns`, unless it ends sooner."""
    is_paused, count = threading.Event(), itertools.count(1)
    is_it = lambda message: bytes.fromhex(ns) in message and next(count) == number
    url = before(net.nodes[0], is_it, lambda: (is_paused.set(), goes_on.wait()))
    export = net.spawn(
        "export", ns, "--out", f"{number}.export", "--node", url, "--timeout", "60s", stderr=subprocess.PIPE, text=True
    )
    wait(lambda: is_paused.is_set() or export.poll() is not None, 30) or setup_failed("an export neither asks nor ends")
    export.poll() and finish(
        True, f"an export exits {export.returncode} before the recovery: {export.stderr.read().strip()}"
    )
    export.send_signal(signal.SIGSTOP)
    return export


def is_accusation(code: int, said: str) -> bool:
    blames_recovery = not CONTROL and re.search("recover|decree|diverged", said)
    return "two different policies" in said or (code == 6 and not blames_recovery)


with Network(*THREE) as net:
    ns = net.create("orders", "--public")
    save(net, "bid", 5)
    backup = take_backup(net, "nightly", ns)
    net.ok("grant", ns, net.key("bob"))
    backup = take_backup(net, "later", ns) if CONTROL else backup
    goes_on, endings = threading.Event(), []
    exports = {number: held_export(net, ns, number, goes_on) for number in range(1, 6)}
    all(export.poll() is not None for export in exports.values()) and setup_failed("no export was held")
    recover_from(net, backup, ns)
    goes_on.set()
    for export in exports.values():
        export.send_signal(signal.SIGCONT)
    for number, export in exports.items():
        said = export.communicate(timeout=90)[1].strip()
        endings.append((export.returncode, said))
        export.returncode and net.text("export", ns, "--out", f"{number}.export", "--replace")
        net.text("verify", f"{number}.export")[0] and finish(
            True, "an export, or its second try, gives no file that verifies"
        )
accusations = [said for code, said in endings if is_accusation(code, said)]
finish(
    bool(accusations),
    f"the exports exit {[code for code, _ in endings]}, and these accuse the committee: {accusations}",
)
