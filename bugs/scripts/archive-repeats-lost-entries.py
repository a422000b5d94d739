"""After a recovery, `pipe --archive` tells its consumer to undo the lost entries and go on from a cursor.
From that cursor it gives the same lost entries again, and stores a cursor of the old era.

With --control the consumer goes on without the archive.
"""

from restorekit import *

with Network(3) as net:
    net.create("orders")
    save(net, "kept", 2)
    backups = [back_up(net, node) for node in net.nodes]
    save(net, "lost", 3)
    net.ok("archive", "orders", "--to", "vault")
    live = ("pipe", "orders", "--cursor", "place", "--exec", "cat")
    joined = (*live, "--archive", "vault")
    "lost 2" in net.text(*joined)[1] or setup_failed("the first run did not get the entries")

    recover_from(net, backups, "orders")
    save(net, "new", 5)

    code, _, why = net.text(*joined)
    (code == 6 and "go on from the cursor" in why) or setup_failed(f"the consumer was not told: {code} {why}")
    (net.home / "place").write_text(why.split("go on from the cursor")[1].split()[0])
    code, out, why = net.text(*(live if CONTROL else joined))
    again = out.count('"lost ')
    finish(
        again > 0, f"from the cursor that it was told, the consumer gets {again} lost entries and exit {code}: {why}"
    )
