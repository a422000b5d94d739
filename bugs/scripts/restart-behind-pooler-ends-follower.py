"""A following pipe must wait out a restart of PostgreSQL, also behind pgbouncer.

The server is stopped for a few seconds while bids go on, and the pooler stays up with its default settings.
With --control the pipe connects to the server directly. With --session the pooler is in session mode.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    url = db.url if CONTROL else db.pooler("session" if "--session" in sys.argv else "transaction")
    lots(net, "lot")
    worker = start(net, "pipe", "--app", "house", "--group", "books", "--to", url, "--follow")
    saved = list(save(net, "before", 3, "lot").values())
    wait(lambda: db.data() == saved, 20) or setup_failed(f"the pipe books nothing: {worker.said()}")
    db.stop()
    saved += save(net, "during", 3, "lot").values()
    has_ended(worker, 5)
    db.start()
    saved += save(net, "later", 3, "lot").values()
    wait(lambda: has_ended(worker) or db.data() == saved, 60)
    rows, code, said = db.data(), worker.poll(), worker.said()
ending = "runs" if code is None else f"has exited {code}: {said[-160:]}"
finish(code is not None or rows != saved, f"{len(rows)} of {len(saved)} bids are booked, and the pipe {ending}")
