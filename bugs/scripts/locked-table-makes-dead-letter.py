"""A good order must not become a dead letter because another session holds a lock for a while.

Promise: a conflict or a lock's time-out is tried again, "a fault of the set-up makes no dead letter"
(crates/keelway/README.md), and PostgreSQL gets each entry as a row (docs/groups.md).

The worker's role has a `statement_timeout` of 1 s. A trigger files each order under `bids` or `refunds`. Another session
holds `refunds` for 20 s with the lock that `create index` takes. A bid, a refund and a bid are saved meanwhile. Once the
lock is gone, all three must be booked, and there must be no dead letter. With --row, one row of `accounts` is locked
instead, and a second session already waits for it. With --control the role has a `lock_timeout` of 1 s instead.

Cause: `Fault::of` in crates/keelway/src/commands/pipe/postgres/errors.rs knows a blocked statement only by a context
that starts with "while ". PostgreSQL gives none for a table's lock, an advisory lock, or the second waiter for a row.
So the time-out is `Unclear`, a neighbouring payload passes, and `Blame` takes that as proof against the order.
"""

from connectorskit import *

HOLD = 20
ROW = "--row" in sys.argv
SCHEMA = f"""
    create role clerk login superuser;
    alter role clerk set {"lock" if CONTROL else "statement"}_timeout = '1s';
    create table books (ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea,
        primary key (ns, seq));
    create table bids (what text);
    create table refunds (what text);
    create table accounts (id text primary key, orders int);
    insert into accounts values ('bid', 0), ('refund', 0);
    create function file() returns trigger as $$ begin
        update accounts set orders = orders + 1 where id = split_part(new.data, ' ', 1);
        if new.data like 'refund%' then insert into refunds values (new.data);
        else insert into bids values (new.data); end if;
        return null;
    end $$ language plpgsql;
    create trigger file after insert on books for each row when (new.kind = 'data') execute function file();"""

with Network() as net, Postgres() as database:
    database.sql(SCHEMA)
    net.create("dead")
    lots(net, "lot")
    flags = ("--group", "books", "--follow", "--dead-letter", "dead", "--table", "books")
    worker = start(net, "pipe", "--app", "house", *flags, "--to", database.url_of(user="clerk"))
    net.ok("write", "lot", "bid 1")
    wait(lambda: database.data("books") == ["bid 1"], 30) or setup_failed(f"nothing was booked: {worker.said()}")
    lock = "update accounts set orders = orders where id = 'refund'" if ROW else "lock refunds in share mode"
    psql = (database.bin / "psql", "-d", database.url, "-Xc")
    holder = database.spawn(*psql, f"begin; {lock}; select pg_sleep({HOLD}); commit")
    time.sleep(1)
    ROW and database.spawn(*psql, lock)
    time.sleep(1)
    net.ok("write", "lot", "--lines", stdin="bid 2\nrefund 1\nbid 3\n")
    holder.wait()
    is_booked = wait(lambda: len(database.data("books")) == 4, 35)
    letters = [json.loads(line["data"]) for line in net.run("read", "dead")[1] if line["kind"] == "data"]
    print(worker.said())
    given_up = [f"{letter['data']}: {letter['error']}" for letter in letters]
    finish(not is_booked or bool(letters), f"booked {database.data('books')}; dead letters {given_up}")
