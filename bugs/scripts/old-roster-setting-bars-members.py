"""Under 0.2.0 the stewards set a retention on the roster, see their mistake and lift it. Nothing was dropped.
After the upgrade, a node with a new disk must get its seat back. With --control the setting is left out.
"""

from operatorkit import *

NEW = fieldnet.BIN
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network() as net:
    net.create("orders")
    net.ok("write", "orders", "one")
    if not CONTROL:
        net.ok("ns", "set", net.id, "--max-age", "365d", "--key", "steward")
        net.ok("ns", "set", net.id, "--max-age", "none", "--key", "steward")
    time.sleep(6)
    upgrade(net, NEW)
    n1, n2, n3 = net.nodes
    new_disk(n3)
    is_back = wait(lambda: net.text("node", "ok-to-stop", "n2")[0] == 0, 60)
    log = n3.log()
    tries = log.count("catching up with committee")
    print(*sorted(set(line[28:] for line in log.split("\n")[-12:])), sep="\n")
    status = net.text("status")[1].strip().replace("\n", "; ")
finish(
    not is_back,
    f"a minute after --new-disk, n3 has its seat back: {bool(is_back)} ({tries} catch-ups begun); status: {status}",
)
