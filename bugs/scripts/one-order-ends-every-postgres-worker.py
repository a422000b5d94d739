"""An order that PostgreSQL turns down for its value, or in a trigger, must not end the group's workers.

Promise: the sink rejects a batch with "a bad value, a constraint or a trigger's exception" (crates/keelway/README.md,
G18), and with --dead-letter the group then goes on (docs/groups.md, G19, G21).

Two tables each have two following workers with --dead-letter. The first parses `data` as jsonb, and a writer sends
30,000 opening brackets. The second has a trigger that finds the customer with SELECT INTO STRICT, and a writer names
one that does not exist. A later good order in another lot must be booked in both. With --control the bad orders are
plain text that is not JSON.

Cause: `REJECTING` in crates/keelway/src/commands/pipe/postgres.rs lists only the classes 22 and 23, 54000 and P0001.
`Session::book` takes any other code for fatal: 54001 (too deep), P0002 and P0003 (STRICT), P0004 (ASSERT), and any
ERRCODE of the trigger's own. Each worker that takes the share over ends at the same entry.
"""

from connectorskit import *

COLUMNS = "ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea, primary key (ns, seq)"
SCHEMA = f"""
    create table parsed ({COLUMNS}, doc jsonb generated always as (data::jsonb) stored);
    create table customers as select 1 as id;
    create table checked ({COLUMNS});
    create function check_customer() returns trigger as $$ declare found_id int; begin
        select id into strict found_id from customers where id = (new.data::jsonb ->> 'customer')::int;
        return new;
    end $$ language plpgsql;
    create trigger check_customer before insert on checked for each row when (new.kind = 'data')
        execute function check_customer();"""
BAD, GOOD = {"parsed": "[" * 30_000, "checked": '{"customer": 9}'}, '{"customer": 1}'

with Network() as net, Postgres() as database:
    database.sql(SCHEMA)
    net.create("dead")
    found, stands = [], False
    for table, bad in BAD.items():
        lots(net, f"{table} 1", f"{table} 2", app=table)
        flags = ("--group", "books", "--follow", "--lease", "2s", "--dead-letter", "dead", "--table", table)
        workers = [start(net, "pipe", "--app", table, *flags, "--to", database.url) for _ in range(2)]
        net.ok("write", f"{table} 1", GOOD)
        wait(lambda: database.data(table) == [GOOD], 30) or setup_failed(f"nothing was booked: {workers[0].said()}")
        net.ok("write", f"{table} 1", "not JSON" if CONTROL else bad)
        wait(lambda: all(map(has_ended, workers)), 10)
        net.ok("write", f"{table} 2", GOOD)
        is_booked = wait(lambda: database.data(table) == [GOOD, GOOD], 15)
        ended = [worker for worker in workers if has_ended(worker)]
        why = "".join(f" ({worker.said().partition('ERROR: ')[2][:26]})" for worker in ended[:1])
        found.append(
            f"{table}: {len(ended)} of 2 workers ended{why}, the next order was {'' if is_booked else 'not '}booked"
        )
        stands |= bool(ended) or not is_booked
finish(stands, "; ".join(found))
