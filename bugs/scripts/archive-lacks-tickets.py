"""A namespace that is recovered from a node's archive must keep its app's ticket.

A first recovery has only a backup from before the app came, so the lost node archives the namespace when it returns. Every
disk is then lost, and the second recovery has that archive. The app must write again, within its ticket's 200 KB.
With --control it has a backup of the lost node in place of the archive.
"""

from decreekit import *

LIMIT = 200_000

with Network(3, ("--members", "3"), STILL) as net:
    away, *emptied = net.nodes
    files = nightly(net, emptied)
    net.ok("operator", "admit", net.key("host"), "--key", "steward")
    net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", "host", "--max-size", f"{LIMIT}B")[0]["ticket"])
    wait(lambda: net.text("ns", "create", "orders")[0] == 0, 20) or setup_failed("no creation")
    save(net, "old", 5)
    own = nightly(net, [away])
    cut_power(net.nodes)
    power_on(emptied, on_new_disks=emptied)
    must_recover(net, files, "--lost", away.name)
    files = nightly(net, emptied, "second")
    power_on([away])
    archives = lambda: [file for file in away.folder.glob("data/archive/*.kwb") if b"orders" in file.read_bytes()]
    wait(archives, 90) or setup_failed("the lost node archives nothing")
    files += own if CONTROL else [shutil.copy(file, net.home) for file in archives()]
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, files, resume=["orders"])
    _, results, _ = net.run("write", "orders", "--lines", stdin=("x" * 10_000 + "\n") * 100)
    saved = 10_000 * sum(result["outcome"] == "saved" for result in results)
finish(not 0 < saved <= LIMIT, f"under a limit of {LIMIT} bytes, {saved} of 1000000 are saved")
