"""A job that trims what `pipe` has just given it must go on after a recovery that lost nothing.

The job is `pipe --cursor --exec`, whose command trims below the batch's last entry. It has a home of its own, and runs once before
the recovery and three times after it. With --control there is no recovery.
"""

from closingkit import *

TRIM = """import json, subprocess, sys
last = json.loads(sys.stdin.readlines()[-1])
sys.exit(subprocess.call([sys.argv[1], "ns", "trim", "orders", "--below", f"{last['seq']}@{last.get('era', 0)}"]))
"""

with Network(*THREE) as net:
    ns = net.create("orders")
    save(net, "old", 5)
    archiver = {"KEELWAY_HOME": str(shutil.copytree(net.home / "home", net.home / "archiver"))}
    (net.home / "trim.py").write_text(TRIM)
    job = ("pipe", ns, "--cursor", "place", "--exec", f"{sys.executable} trim.py {BIN}")
    net.text(*job, env=archiver)[0] and setup_failed("the job's first run fails")
    CONTROL or recover_from(net, take_backup(net, "night", ns), ns)
    save(net, "new", 5)
    runs = [net.text(*job, env=archiver) for _ in range(3)]
codes, why = [run[0] for run in runs], runs[-1][2].partition("\n")[0]
finish(codes[-1] != 0, f"three runs of the job exit {codes}: {why}")
