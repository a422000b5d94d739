"""Following workers must outlast a moment in which their app is over its quota.

Two workers follow a lot. Another namespace of the same key fills the ticket's 2 MiB, and 12 s later a trim frees it.
Five bids are then saved, and must be given, with both workers still running. With --control the ticket is only half filled.
"""

from connectorskit import *

with Network(3, ()) as net:
    ticket = net.text("ticket", "issue", net.me, "--key", "op-n1", "--max-size", "2MiB")[1].strip()
    net.ok("ticket", "use", ticket)
    lots(net, "lot")
    net.create("photos")
    pipe, out = ("pipe", "--app", "house", "--group", "mail", "--follow", "--lease", "3s"), net.home / "out"
    workers = [start(net, *pipe, "--exec", "cat >> out") for _ in range(2)]
    save(net, "early", 5, "lot")
    wait(lambda: len(data_in(out)) >= 5, 30) or finish(True, f"the first bids are not given: {workers[0].said()}")
    for size, count in [(100_000, 10)] if CONTROL else [(100_000, 30), (5000, 50), (100, 200), (1, 200)]:
        for _ in range(count):
            if net.text("write", "photos", stdin="x" * size)[0]:
                break
    wait(lambda: all(map(has_ended, workers)), 12)
    net.ok("ns", "trim", "photos", "--below", net.ok("ns", "show", "photos")[0]["last_seq"])
    wait(lambda: net.text("write", "photos", "x" * 5000)[0] == 0, 30) or setup_failed("the trim freed nothing")
    saved = set(save(net, "late", 5, "lot").values())
    wait(lambda: saved <= set(data_in(out)) or all(map(has_ended, workers)), 40)
    got, codes, said = saved & set(data_in(out)), [worker.poll() for worker in workers], workers[0].said()
finish(
    got != saved or codes != [None, None],
    f"{len(got)} of the 5 later bids were given, and the workers' exits are {codes}: {said[:150]!r}",
)
