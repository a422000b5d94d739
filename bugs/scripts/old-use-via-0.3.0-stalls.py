"""Under 0.2.0 a guest of a small namespace uses an invitation made with `--expires 9999y`. The network upgrades to 0.3.0, and then to
this build, resting before each stop. One node then gets a new disk. With --control the invitation says `--expires 100y`."""

from operatorkit import *

NEW, LAST = fieldnet.BIN, os.environ.get("KEELWAY_LAST_BIN") or setup_failed("set KEELWAY_LAST_BIN")
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    net.key("guest"), net.create("lot")
    invitation = net.text("invite", "lot", "guest", "--read", "--expires", "100y" if CONTROL else "9999y")[1].strip()
    net.ok("write", "lot", "first", "--key", "guest", "--invitation", invitation)
    for build in (LAST, NEW):
        time.sleep(6)
        upgrade(net, build)
    codes = {"the guest's write": net.text("write", "lot", "again", "--key", "guest", "--timeout", "5s")[0]}
    net.ok("export", "lot", "--out", "lot.export")
    codes["verify"] = net.text("verify", "lot.export")[0]
    n1, n2, n3 = net.nodes
    new_disk(n3)
    wait(lambda: net.text("node", "ok-to-stop", "n2")[0] == 0, 40) or setup_failed("n3 did not get its seat back")
    n2.stop()
    codes["a write with n1 and n3"] = net.text("write", "lot", "last", "--timeout", "10s")[0]
finish(any(codes.values()), f"exit codes after both upgrades: {codes}")
