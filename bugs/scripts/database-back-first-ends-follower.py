"""A following `pipe` into PostgreSQL must wait out an outage, also if the database comes back before the nodes.

All settings are the defaults. The nodes and the database stop, as in a site's maintenance. The database starts again at once,
and the nodes after 90 s at the most. The worker must then book new bids. With --control the database stays up.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    lots(net, "lot")
    worker = start(net, "pipe", "--app", "house", "--group", "books", "--follow", "--to", db.url)
    saved = [*save(net, "early", 5, "lot").values()]
    wait(lambda: db.data() == saved, 30) or setup_failed(f"the first bids are not booked: {worker.said()}")
    for node in net.nodes:
        node.stop()
    began = time.monotonic()
    if not CONTROL:
        db.stop()
        db.start()
    state = f"exits {worker.returncode} after {time.monotonic() - began:.0f} s" if has_ended(worker, 90) else "waits"
    for node in net.nodes:
        node.start()
    saved += save(net, "late", 5, "lot").values()
    wait(lambda: db.data() == saved or has_ended(worker), 60)
    rows, said = db.data(), worker.said()
finish(rows != saved, f"the worker {state}, and the table has {len(rows)} of 10 bids: {said[-160:]!r}")
