"""A lone, healthy worker must keep its lease and drain a backlog, on a link of 8 Mbit/s and with default settings.

An app has 40 lots of 1 MB each. Two groups have a worker each, one with --follow, and each worker has a node of its own.
A link carries the backlog in about 45 s, and a batch takes 4 s.
Within 150 s each worker must have had every entry, and none twice.
With --control the links carry 200 Mbit/s.
"""

from downlinkkit import *

with Network() as net:
    total, workers = backlog(net, 40), {}
    limit_downlinks(net, 200 if CONTROL else 8)

    def got(name):
        return (net.home / name).read_text().splitlines()

    for node, (name, flags) in zip(net.nodes, {"following": ["--follow"], "plain": []}.items()):
        (net.home / name).touch()
        flags += ["--group", name]
        command = f"cut -d, -f1,2 >> {name}; sleep 4"
        workers[name] = start(net, "pipe", "--node", node.url, "--app", "house", "--exec", command, *flags)
    wait(lambda: all(has_ended(worker) or len(set(got(name))) == total for name, worker in workers.items()), 150)
    counts = {name: (len(set(got(name))), len(got(name))) for name in workers}
    told = [
        f"the {name} worker had {counts[name][0]} of {total} entries in {counts[name][1]} deliveries"
        + (f", and exited {worker.poll()}: {worker.said()[-90:]}" if worker.poll() else "")
        for name, worker in workers.items()
    ]
finish(any(count != (total, total) for count in counts.values()), "; ".join(told))
