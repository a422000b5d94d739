"""A group and a cursor file that have run to their ends under 0.5.0 must go on after the upgrade.

A lot's entries have all aged out before either first runs. Both run to the end under KEELWAY_0_5_BIN, as the changelog's
first step says. After the upgrade the lot takes one bid, which both must give. With --control this build makes the first runs.
"""

from connectorskit import *

NEW, OLD = os.environ["KEELWAY_BIN"], os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")
CONTROL or use_binary(os.path.abspath(OLD))
with Network() as net:
    lots(net, "busy")
    net.create("dormant", "--app", "house", "--max-age", "10s")
    time.sleep(17)
    pipes = [("pipe", "--app", "house", *place, "--exec", "cat") for place in (("--group", "mail"), ("--cursor", "at"))]
    for pipe in pipes:
        net.ok(*pipe)
    upgrade(net, NEW)
    net.ok("write", "dormant", "late bid")
    runs = [net.text(*pipe) for pipe in pipes * 2]
    print(runs[0][2])
codes, given = [code for code, _, _ in runs], sum(out.count("late bid") for _, out, _ in runs)
finish(any(codes) or given != 2, f"two runs of each exit {codes}, and {given} of the 2 consumers get the bid")
