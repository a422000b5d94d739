"""A following worker must outlast a lock that makes one statement run out of time.

Promise: a worker waits out an outage "for ever with --follow" (docs/groups.md), and a conflict or a lock's time-out is
tried again (crates/keelway/README.md). Release 0.6.0 passes.

`pipe lot --group books --follow` has no dead letters, and its role has a `statement_timeout` of 1 s. A trigger copies each
order into `orders`. Another session holds that table for 5 s with the lock that `create index` takes, and one order is
saved meanwhile. The worker must book it afterwards. With --control the role has a `lock_timeout` of 1 s instead.

Cause: `Fault::of` in crates/keelway/src/commands/pipe/postgres/errors.rs makes the time-out `Unclear`, and a statement
with no rows fires no trigger and passes. `Blame::settle` in pipe/blame.rs then ends a worker that does not sieve at the
first lone rejection, sure or not.
"""

from connectorskit import *

SCHEMA = f"""
    create role clerk login superuser;
    alter role clerk set {"lock" if CONTROL else "statement"}_timeout = '1s';
    create table books (ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea,
        primary key (ns, seq));
    create table orders (what text);
    create function file() returns trigger as $$ begin
        insert into orders values (new.data);
        return null;
    end $$ language plpgsql;
    create trigger file after insert on books for each row when (new.kind = 'data') execute function file();"""

with Network() as net, Postgres() as database:
    database.sql(SCHEMA)
    net.create("lot")
    flags = ("--group", "books", "--follow", "--table", "books", "--to", database.url_of(user="clerk"))
    worker = start(net, "pipe", "lot", *flags)
    net.ok("write", "lot", "order 1")
    wait(lambda: database.data("books") == ["order 1"], 30) or setup_failed(f"nothing was booked: {worker.said()}")
    hold = "begin; lock orders in share mode; select pg_sleep(5); commit"
    holder = database.spawn(database.bin / "psql", "-d", database.url, "-Xc", hold)
    time.sleep(1)
    net.ok("write", "lot", "order 2")
    holder.wait()
    is_booked = wait(lambda: len(database.data("books")) == 2, 20)
    state = "runs" if worker.poll() is None else f"has ended with {worker.poll()}"
    finish(
        not is_booked, f"order 2 was {'' if is_booked else 'not '}booked; the worker {state}: {worker.said()[-160:]}"
    )
