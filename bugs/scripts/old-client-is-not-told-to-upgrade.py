"""A client of 0.4.0 that meets a limit on writers must hear `not_yet`, and be told to upgrade where it cannot read.

With --control the namespace has no limit.
"""

from restorekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN")
with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.ok("ns", "create", "lot", *["--per-key", "1/day"] * (not CONTROL))
    net.ok("write", "lot", "first")
    use_binary(OLD)
    written = net.text("write", "lot", "second", "--timeout", "5s")
    # It prints a node's word only if it is between two connections when its time runs out.
    reads = [net.text("read", "lot", "--timeout", "5s") for _ in range(3)]
    use_binary(NEW)
if CONTROL:
    finish(any(code for code, _, _ in [written, *reads]), f"the old client says {written} and {reads}")
is_told = written[0] == 5 and any("upgrade" in error for _, _, error in reads)
finish(not is_told, f"the old client says {written} and {reads}")
