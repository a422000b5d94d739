"""Ctrl-C in Python's `read_app` must not lose the batch that it had taken.

A program reads an app and is interrupted, 40 times. Each time the reader's cursor must be at the last batch that the loop got.
With --group a worker is interrupted and goes on with its loop. With --control nothing is interrupted.
"""

import random

from fieldkit import *

keelway = python_sdk()
signal.signal(signal.SIGALRM, signal.default_int_handler)
BIDS, RUNS = 50_000, 40


def loses(client, run: int) -> bool:
    is_group, batch = "--group" in sys.argv, None
    with client.join(f"books {run}", app="house") if is_group else client.read_app("house") as batches:
        try:
            signal.setitimer(signal.ITIMER_REAL, 0 if "--control" in sys.argv else random.uniform(0.02, 0.2))
            for batch in batches:  # noqa: B007
                pass
            signal.setitimer(signal.ITIMER_REAL, 0)
        except KeyboardInterrupt:
            pass
        given = batch.entries[-1].seq if batch else 0
        if is_group:
            following = next(batches, None)
            return (following.entries[0].seq - 1 if following else BIDS + 1) > given
        return bool(batches.cursor) and int(batches.cursor.split(":")[1]) > given


with Network() as net:
    ns = net.create("lot", "--app", "house")
    net.ok("write", ns, "--lines", stdin="bid\n" * BIDS)
    with keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
        lost = sum(loses(client, run) for run in range(RUNS))
finish(lost > 0, f"{lost} of {RUNS} runs left the place past a batch that the program never got")
