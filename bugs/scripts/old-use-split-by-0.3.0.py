"""Under 0.2.0 a guest bids with an invitation made with `--expires 9999y`, and one member stops before it has indexed that. It replays
the bid under 0.3.0, and so has another policy hash. The network upgrades to this build, and another member is stopped.
In the control all wait 6 s before they stop. With --new-disk the odd member first gets a new disk."""

from operatorkit import *

NEW, LAST = fieldnet.BIN, os.environ.get("KEELWAY_LAST_BIN") or setup_failed("set KEELWAY_LAST_BIN")
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    net.key("guest"), net.create("lot")
    net.ok("write", "lot", "--lines", stdin="bid\n" * 20)
    time.sleep(6)
    odd, second, third = sorted(net.nodes, key=lambda node: node is net.leader("lot"))
    invitation = net.text("invite", "lot", "guest", "--read", "--expires", "9999y")[1].strip()
    net.ok("write", "lot", "the guest's bid", "--key", "guest", "--invitation", invitation)
    time.sleep(6 if CONTROL else 0.05)
    odd.stop()
    time.sleep(6)
    second.stop(), third.stop()
    use_binary(LAST)
    for node in net.nodes:
        node.start() or setup_failed(f"{node.name} did not start under 0.3.0")
    wait(lambda: net.text("status")[0] == 0, 20) or setup_failed("no quorum under 0.3.0")
    net.ok("write", "lot", "under 0.3.0")
    time.sleep(6)
    upgrade(net, NEW)
    if "--new-disk" in sys.argv:
        new_disk(odd)
    wait(lambda: net.text("node", "ok-to-stop", second.name)[0] == 0, 40) or setup_failed("ok-to-stop says no")
    second.stop()
    began = time.monotonic()
    codes = {"the guest's write": net.text("write", "lot", "again", "--key", "guest", "--timeout", "15s")[0]}
    took = time.monotonic() - began
    codes["export"] = net.text("export", "lot", "--out", "lot.export", "--timeout", "5s")[0]
    codes["verify"] = net.text("verify", "lot.export")[0]
finish(any(codes.values()), f"with the odd member and one other, after {took:.1f} s: {codes}")
