"""An order that breaks a unique constraint of the user's own must be rejected, and not end the worker.

Promise: the sink rejects a batch with "a bad value, a constraint or a trigger's exception" (crates/keelway/README.md,
G18), and with --dead-letter the group then goes on (docs/groups.md, G21).

Three tables each get an order, the same order again, and another order. Each run of `pipe --dead-letter` must book
two rows and exit 0.
- `worded` has a unique order ID, and the writer chooses the ID `(ns, seq)=`.
- `relayed` has a trigger that inserts into `orders`, where the worker's role may insert and not select.
- `blind` has a unique order ID, and the role may only insert there.
With --control the ID is a plain word, and the role may select too.

Cause: `Session::book` in crates/keelway/src/commands/pipe/postgres.rs takes every unique violation for another group's
row, and repeats with a statement that needs SELECT. `is_of_the_key` then goes by the error's DETAIL, which quotes the
writer's value, and which PostgreSQL leaves out for a role that may not read it. It never looks at the error's table
and constraint. The worker ends, and says to delete a row that a recovery has lost.
"""

from connectorskit import *

COLUMNS = "ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea, primary key (ns, seq)"
SCHEMA = f"""
    create role clerk login;
    grant create on schema public to clerk;
    create table worded ({COLUMNS}, id text unique generated always as (data::jsonb ->> 'id') stored);
    create table blind ({COLUMNS}, id text unique generated always as (data::jsonb ->> 'id') stored);
    create table relayed ({COLUMNS});
    create table orders (id text primary key);
    create function relay() returns trigger as $$ begin
        insert into orders values (new.data::jsonb ->> 'id');
        return null;
    end $$ language plpgsql;
    create trigger relay after insert on relayed for each row when (new.kind = 'data') execute function relay();
    grant select, insert on worded, relayed to clerk;
    grant insert{", select" * CONTROL} on blind, orders to clerk;"""

with Network() as net, Postgres() as database:
    database.sql(SCHEMA)
    net.create("dead")
    found, stands = [], False
    for table in ("worded", "relayed", "blind"):
        lots(net, f"{table} lot", app=table)
        twice = "(ns, seq)=" if table == "worded" and not CONTROL else "first"
        net.ok(
            "write", f"{table} lot", "--lines", stdin="\n".join(json.dumps({"id": id}) for id in (twice, twice, "next"))
        )
        flags = ("--group", "books", "--dead-letter", "dead", "--table", table, "--to", database.url_of(user="clerk"))
        code, _, said = net.text("pipe", "--app", table, *flags)
        print(table, said)
        rows = len(database.data(table))
        found.append(f"{table}: exit {code}, {rows} of 2 rows" + (f" ({said[7:48]})" if code else ""))
        stands |= code != 0 or rows != 2
finish(stands, "; ".join(found))
