"""Under 0.2.0 a guest uses an invitation made with `--expires 9999y`. Then the network upgrades as CHANGELOG.md says.

With --control the invitations say `--expires 100y`.
"""

from operatorkit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    net.key("guest")
    net.create("neighbour")
    for name, more in (("small", 0), ("big", 10)):
        net.create(name)
        invitation = net.text("invite", name, "guest", "--read", "--expires", "100y" if CONTROL else "9999y")[1].strip()
        net.ok("write", name, "first", "--key", "guest", "--invitation", invitation)
        for number in range(more):
            net.ok("write", name, f"bid {number}", "--key", "guest")
        net.ok("export", name, "--out", f"{name}.export")
        net.ok("verify", f"{name}.export")
    time.sleep(6)
    upgrade(net, NEW)

    faults = []

    def expect_done(what, *command):
        code, out, err = net.text(*command, "--timeout", "8s")
        if code:
            faults.append(f"{what} exits {code}")
            print(what, "->", code, (err or out).strip()[:160])

    expect_done("verify of 0.2.0's export", "verify", "big.export")
    expect_done("ns policy", "ns", "policy", "big")
    expect_done("the guest's write to the small namespace", "write", "small", "again", "--key", "guest")
    n1, n2, n3 = net.nodes
    new_disk(n3)
    wait(lambda: net.text("node", "ok-to-stop", "n2")[0] == 0, 40) or setup_failed("n3 did not get its seat back")
    n2.stop()
    expect_done("with n1 and n3 up, as ok-to-stop approved, a write", "write", "big", "last")
    expect_done("a write to a neighbouring namespace", "write", "neighbour", "x")
finish(faults, "after the upgrade: " + ("; ".join(faults) or "exports verify, rights stand and writes are saved"))
