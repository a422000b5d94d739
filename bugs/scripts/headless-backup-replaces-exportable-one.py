"""After the nightly job, its files must still let each owner export what the last backup did.

A network with 20,000 namespaces is backed up, and recovered whole. The job runs again at once, as the manual's last step
says. With --control it runs half a minute later.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    (safe := net.home / "safe").mkdir()
    job = ("node", "backup", safe / "n1.kwb", "--config", net.nodes[0].config, "--replace")
    names = [f"lot-{number}" for number in range(20_000)]
    net.ok("ns", "create", "-", stdin="\n".join(names))
    time.sleep(7)
    net.ok(*job)

    def exports(name: str) -> bool:
        return any(
            net.text("export", name, "--backup", file, "--out", "out", "--replace")[0] == 0 for file in safe.iterdir()
        )

    all(map(exports, names[:20])) or setup_failed("the first backup lacks heads")
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    must_recover(net, list(safe.iterdir()))
    time.sleep(30 if CONTROL else 0)
    print("the job:", *net.text(*job))
    count = sum(map(exports, names[:20]))
finish(count < 20, f"{count} of 20 namespaces can still be exported from the job's files")
