"""A group or a cursor file of 0.5.0 must be told of a trim in a lot that was added since its last run.

Both run under KEELWAY_0_5_BIN, a build of 0.5.0. A lot is then added, gets 10 bids, and is trimmed. The next runs, with this
build, must give all 10 or say that some are gone. With --control this build also makes the first runs.
"""

from connectorskit import *

OLD = os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")
with Network() as net:
    lots(net, "old")
    pipes = [("pipe", "--app", "house", *place, "--exec", "cat") for place in (("--group", "mail"), ("--cursor", "at"))]
    CONTROL or use_binary(os.path.abspath(OLD))
    for pipe in pipes:
        net.ok(*pipe)
    use_binary(os.environ["KEELWAY_BIN"])
    lots(net, "lot")
    net.ok("ns", "trim", "lot", "--below", max(save(net, "saved", 10, "lot")) - 3)
    runs = [(code, out.count("saved"), why[:80]) for code, out, why in (net.text(*pipe) for pipe in pipes)]
finish(
    any(code == 0 and count < 10 and not why for code, count, why in runs),
    f"the exit code, the bids of 10 and the message are {runs[0]} for the group, and {runs[1]} for the file",
)
