"""A client of 0.4.0 that meets a limit on writers must be told what is wrong, and not time out.

With --control the namespace has no limit.
"""

from restorekit import *

NEW, OLD = fieldnet.BIN, os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN")
with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.ok("ns", "create", "lot", *["--per-key", "1/day"] * (not CONTROL))
    net.ok("write", "lot", "first")
    use_binary(OLD)
    answers = [net.text(*command, "--timeout", "5s") for command in (("write", "lot", "second"), ("read", "lot"))]
    use_binary(NEW)
finish(any("no answer came" in error for _, _, error in answers), f"the old client says {answers}")
