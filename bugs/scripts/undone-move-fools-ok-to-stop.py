"""One node that knows of a move which a restore has undone makes `ok-to-stop` say yes for a member that the committee needs.

Three founders hold the roster, and a, b, c and d join. All are backed up. `orders` moves from a,b,c to b,c,d. d is off while the others are put back and recovered, and then comes back on its own disk.
b is stopped, so a and c are the only quorum. `ok-to-stop a` must say no. With --control d stays off.
With --status c is stopped in place of b, and `status` must exit 0.
"""

from restorekit import *

with Network(before_start=repair(balance=False)) as net:
    a, b, c = (join(net, name) for name in ("a", "b", "c"))
    d = join(net, "d")
    net.create("orders", "--public", "--own-committee")
    wait(lambda: net.ok("ns", "show", "orders")[0]["own_committee"], 30) or setup_failed("no birth")

    net.ok("ns", "move", "orders", "--to", "a,b,c", "--config", configs(net), "--timeout", "60s")
    time.sleep(2)
    copy_folders(net, "backup")
    net.ok("ns", "move", "orders", "--to", "b,c,d", "--config", configs(net), "--timeout", "60s")
    net.ok("write", "orders", "lost")
    time.sleep(2)
    d.stop()
    put_back(running(net), "backup")
    recover(net, "orders", lost=[d])
    move_namespace(net, "orders", [a, b, c])
    move(net, "00/0", net.nodes[:3]) or setup_failed("the shared committee does not move")
    settle(net, "after the recovery")
    ask = lambda *args: net.text(*args, "--node", a.url)
    ask("write", "orders", "saved")[0] == 0 or setup_failed("no write after the restore")
    if not CONTROL:
        reboot_notes(d)
        d.start()
    time.sleep(5)
    print("all run:", ask("status", "--committees"))
    (c if "--status" in sys.argv else b).stop()
    time.sleep(2)
    before = ask("write", "orders", "one member is down", "--timeout", "10s")
    status = ask("status", "--committees")
    print("write:", before, "\nstatus:", status)
    before[0] == 0 or setup_failed("the committee does not work")
    if "--status" in sys.argv:
        finish(status[0] != 0, f"a write is saved, and status exits {status[0]}")
    verdict = ask("node", "ok-to-stop", "a")
    print("ok-to-stop a:", verdict)
    a.stop()
    after = net.text("write", "orders", "a has stopped", "--timeout", "8s", "--node", c.url)
    print("write:", after)
finish(
    verdict[0] == 0 and after[0] != 0,
    f"ok-to-stop a exits {verdict[0]}, and once a has stopped a write exits {after[0]}",
)
