"""A group that follows into PostgreSQL must outlast a restart of the database.

Two workers follow a lot, so one stands by. The database is restarted while they are idle, and is up again before 5 bids are saved.
They must be booked within 40 s, and both workers must still run. With --control there is no restart.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    net.create("lot")
    workers = [start(net, "pipe", "lot", "--group", "books", "--to", db.url, "--follow") for _ in range(2)]
    shares = lambda: [one["shares"] for one in lag(net, "books", "lot").get("workers", [])]
    wait(lambda: shares() == [32, 32], 30) or setup_failed("the workers did not join")
    saved = [*save(net, "early", 5, "lot").values()]
    wait(lambda: db.data() == saved, 30) or finish(True, f"the first bids are not booked: {workers[0].said()}")
    if not CONTROL:
        db.stop()
        db.start()
    saved += save(net, "late", 5, "lot").values()
    wait(lambda: db.data() == saved or all(map(has_ended, workers)), 40)
    wait(lambda: any(map(has_ended, workers)), 2)
    rows, codes, said = db.data(), [worker.poll() for worker in workers], workers[0].said()
finish(
    rows != saved or codes != [None, None],
    f"the table has {len(rows)} of 10 bids, and the workers' exits are {codes}: {said[-100:]!r}",
)
