"""One node of three has been upgraded from 0.2.0, and the operator asks `ok-to-stop` of 0.3.0 about the next. Default settings.

With --control the upgraded node is simply down, which leaves the same two working members.
"""

from operatorkit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    n1, n2, n3 = net.nodes
    net.create("orders")
    n3.stop()
    use_binary(NEW)
    CONTROL or n3.start() or setup_failed(n3.log()[-300:])
    time.sleep(2)
    net.ok("write", "orders", "first", "--node", n1.url, "--timeout", "20s")
    print("status:", net.text("status", "--node", n1.url)[:2])
    answers = [net.text("node", "ok-to-stop", "n2", *flags)[:2] for flags in (["--node", n1.url], [], [], [])]
    print("ok-to-stop n2:", *answers, sep="\n  ")
    approved = sum(code == 0 for code, _ in answers)
    n2.stop()
    write = net.run("write", "orders", "last", "--node", n1.url, "--timeout", "10s")[0]
finish(
    approved and write,
    f"`ok-to-stop n2` approved {approved} of {len(answers)} times; after that stop a write exits {write}",
)
