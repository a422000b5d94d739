"""A following worker must book again once its PostgreSQL primary is back.

Promise: PostgreSQL gets each entry as a row (docs/groups.md, G8), and a lost connection is tried again "on each of the
URL's hosts" (crates/keelway/README.md, G26).

The URL names a primary and then its streaming standby. The worker books a first order. The primary is restarted, and
is away for 3 s. A second order is saved, and must be booked within a minute. With --control the primary is restarted
in the same way, but the URL names no standby.

Cause: `Database::connect` in crates/keelway/src/commands/pipe/postgres.rs begins with the host that "answered last",
and moves on only if the login or `prepare` fails. A standby passes both, since it has the tables. Its refusal (25006)
comes later, in `take_up`, counts as passing, and leaves `host` where it is. So the primary is never tried again.
"""

from connectorskit import *

WATCH = 60

with Network() as net, Postgres() as database:
    lots(net, "lot")
    port = free_port()
    copy = database.spawn(database.bin / "pg_basebackup", "-d", database.url, "-D", "standby", "-R", "-c", "fast", "-N")
    copy.wait() and setup_failed(f"no base backup: {database.log()}")
    settings = ("-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=", "-c", "fsync=off")
    standby = database.spawn(database.bin / "postgres", "-D", "standby", "-p", port, *settings)
    try:
        database.await_answer(database.url_of(port))
        hosts = f"127.0.0.1:{database.port}" + ("" if CONTROL else f",127.0.0.1:{port}")
        url = f"postgres://postgres@{hosts}/postgres"
        worker = start(net, "pipe", "--app", "house", "--group", "books", "--follow", "--lease", "1s", "--to", url)
        net.ok("write", "lot", "order 1")
        is_copied = wait(lambda: database.data(url=database.url_of(port)) == ["order 1"], 30)
        is_copied or setup_failed(f"the first order did not reach the standby: {worker.said()}")
        database.stop()
        time.sleep(3)
        database.start()
        net.ok("write", "lot", "order 2")
        is_booked = wait(lambda: database.data() == ["order 1", "order 2"], WATCH)
    finally:
        standby.send_signal(signal.SIGQUIT)
        standby.wait()
    state = f"{'runs' if worker.poll() is None else 'has ended'}, after {worker.said().count('Trying again')} tries"
    last = "" if is_booked else ": " + worker.said()[-110:]
    finish(
        not is_booked, f"order 2 was {'booked' if is_booked else f'not booked in {WATCH} s'}; the worker {state}{last}"
    )
