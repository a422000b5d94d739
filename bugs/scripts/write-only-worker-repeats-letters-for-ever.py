"""A worker that may write its dead letters but not read them must still get past a rejected atomic batch.

Promise: with --dead-letter "the group goes on once `NS` has a letter" (docs/groups.md, G21). 0.6.0 passes.

The sink rejects an atomic batch of 12 orders. The dead-letter namespace takes 5 writes a second from each key, and the
worker is a plain `writer` there. Each try writes the first few letters anew and is then over the limit, so the last
orders never get theirs, and the namespace is held for ever. With --control the worker is also a `reader`.

Cause: `DeadLetters::keep` in crates/client/src/app_reader/letters.rs takes `NotReader` for a trimmed letter, also for one
that this worker wrote a moment ago, and `record` begins each try at the piece's first entry.
"""

from connectorskit import *

ORDERS = 12

with Network() as net:
    clerk, lot = net.key("clerk"), net.create("lot", "--batches", "--public")
    dead = net.create("dead", "--per-key", "5/s")
    net.ok("grant", dead, clerk, "--role", "writer,reader" if CONTROL else "writer")
    net.ok("write", lot, "--batch", stdin="".join(f"order {number}\n" for number in range(ORDERS)))
    terms = ("--key", "clerk", "--group", "books", "--follow", "--tries", "1", "--dead-letter", dead)
    worker = start(net, "pipe", lot, *terms, "--exec", "! grep -q order")
    is_past = wait(lambda: "is a dead letter" in worker.said(), 60)
    stop(worker)
    letters = [json.loads(entry["data"])["seq"] for entry in net.ok("read", dead) if entry["kind"] == "data"]
finish(
    not is_past or len(letters) != ORDERS,
    f"the group is {'past the batch' if is_past else 'still held after 60 s'}, with {len(letters)} letters for "
    f"{len(set(letters))} of {ORDERS} orders",
)
