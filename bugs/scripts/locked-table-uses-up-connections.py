"""A `pipe` that waits for a locked table must not use up the database's connections.

One worker follows an app, with a time-out of 1 s, into a server that takes 12 connections. A session holds the lock that
`create index` takes, for up to 70 s, and a bid is saved. Other users must still be able to connect, and in the end the bid must
be booked once. With --control the session takes no lock. With --defaults there are 16 workers, the default time-out and
PostgreSQL's default of 100 connections, and the lock is held for up to 150 s.
"""

from connectorskit import *

DEFAULTS = "--defaults" in sys.argv
with Network() as net, Postgres() as db:
    if not DEFAULTS:
        db.stop()
        db.start("max_connections=12")
    db.sql("create user clerk; create user shop; grant all on schema public to clerk")
    names = [f"lot{number}" for number in range(48 if DEFAULTS else 1)]
    lots(net, *names)
    pipe = ("pipe", "--app", "house", "--group", "books", "--follow", "--to", db.url_of(user="clerk"))
    workers = [start(net, *pipe) for _ in range(16)] if DEFAULTS else [start(net, *pipe, "--timeout", "1s")]
    saved = [*save(net, "early", 1, names[0]).values()]
    wait(lambda: db.data() == saved, 40) or setup_failed(f"the first bid is not booked: {workers[0].said()}")

    how = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": {}}
    net.children.append(session := subprocess.Popen([db.bin / "psql", "-XqAt", "-d", db.url], **how))

    def ask(text: str) -> str:
        print(text, file=session.stdin, flush=True)
        return session.stdout.readline().strip()

    ask("begin; select 1;" if CONTROL else "begin; lock table keelway_entries in share mode; select 1;")
    began = time.monotonic()
    for name in names:
        saved += save(net, f"late {name}", 1, name).values()
    refusal = wait(lambda: db.tool("psql", db.url_of(user="shop"), "-Xc", "select 1").stderr, 150 if DEFAULTS else 70)
    took = time.monotonic() - began
    held = ask("select count(*) from pg_stat_activity where usename = 'clerk';")
    ask("commit; select 1;")
    time.sleep(2)
    is_booked = wait(lambda: db.data() == sorted(saved), 60)
finish(
    bool(refusal) or not is_booked,
    f"after {took:.0f} s, {len(workers)} worker(s) hold {held} connections, and another user "
    f"{'is told ' + repr(refusal.strip().rpartition('FATAL:')[2].strip()) if refusal else 'can connect'}; "
    f"in the end the bids are {'booked' if is_booked else 'not booked'}",
)
