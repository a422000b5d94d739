"""A trim of bids that were saved after a group began must be reported, also if their lot was down when it began.

A following worker begins while one lot's committee is down, and its command is slow with the first batch of another lot. The
committee comes back, 10 bids are saved, and 6 of them are trimmed. The worker must give all 10, or say that some are gone.
With --control the committee stays up.
"""

from connectorskit import *

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    _, ns = lots(net, "other", "lot")
    down = apart(net, "lot")[: 0 if CONTROL else 2]
    for node in down:
        node.stop(signal.SIGKILL)
    command = "cat >> out; for _ in $(seq 600); do [ -e go ] && break; sleep 0.2; done"
    worker, out = (
        start(net, "pipe", "--app", "house", "--group", "mail", "--follow", "--exec", command),
        net.home / "out",
    )
    wait(lambda: lines_in(out), 60) or setup_failed(f"no batch came: {worker.said()}")
    time.sleep(12)
    for node in down:
        node.start()
    net.ok("ns", "trim", "lot", "--below", max(save(net, "bid", 10, "lot")) - 3)
    behind = [one for one in lag(net, "mail").get("behind", []) if one["ns"] == ns]
    (net.home / "go").touch()
    wait(lambda: "bid 9" in data_in(out) or "trim" in worker.said(), 40)
    got, said = data_in(out), worker.said()
    stop(worker)
finish(
    len(got) < 10 and "trim" not in said,
    f"the worker gives {len(got)} of 10 bids and says {said[-120:]!r}; --lag had {[one['error'] for one in behind]} as errors",
)
