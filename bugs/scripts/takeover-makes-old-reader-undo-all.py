"""A reader of 0.5.0 must be told to undo only the entries that a recovery lost.

KEELWAY_0_5_BIN, a build of 0.5.0, reads twelve entries with a cursor. A recovery keeps seven, and the recovery key takes the
namespace over. The reader then goes on. With --control the owner resumes the namespace before the takeover.
"""

import re

from closingkit import *

OLD, NEW = os.path.abspath(os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")), BIN


def as_old_client(net, *command):
    use_binary(OLD)
    result = net.text(*command)
    use_binary(NEW)
    return result


with Network(*THREE) as net:
    net.key("heir")
    ns = net.create("orders", "--recovery", "heir", "--public")
    kept = max(save(net, "kept", 5))
    backup = take_backup(net, "night", ns)
    save(net, "lost", 5)
    job = ("pipe", ns, "--cursor", "place", "--exec", "cat")
    as_old_client(net, *job)[0] and setup_failed("the first read fails")
    recover_from(net, backup, *[ns] * CONTROL)
    net.ok("ns", "recover", ns, "heir", "--key", "heir")
    net.ok("write", ns, "--lines", "--key", "heir", stdin="new\n" * 8)
    code, _, why = as_old_client(net, *job)
place = re.search(f"{ns}:([0-9]+)", why)
finish(not place or int(place[1]) != kept, f"{kept} entries remain, and the reader exits {code}: {why.strip()}")
