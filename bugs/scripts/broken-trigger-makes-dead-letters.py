"""A fault of PostgreSQL's set-up that fails every row alike must make no dead letter.

Promise: "A fault of the set-up makes no dead letter" (crates/keelway/README.md).

Four tables each have one fault, and each gets three good orders from `pipe --dead-letter`.
- `returnless`: its trigger lacks a `return` (2F005).
- `unset`: its trigger reads a fee with `into strict` from a table that is still empty (P0002).
- `doubled`: its trigger's subquery finds two fees (21000).
- `widened`: a migration has added a column that is `not null` and has no default (23502).
The worker may end or wait, but must give up no order. Release 0.6.0 does so for the first three. With --control there
is no fault.

Cause: `Fault::of` in crates/keelway/src/commands/pipe/postgres/errors.rs makes every unlisted code a `Row`, which is
sure. A statement with no rows fires no trigger and passes, and no neighbour is tried for a sure rejection.
"""

from connectorskit import *

COLUMNS = "ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea, primary key (ns, seq)"
TRIGGERS = {
    "returnless": "fee := 1;",
    "unset": "select amount into strict fee from fees where false; return null;",
    "doubled": "fee := (select amount from fees); return null;",
    "widened": "return null;",
}

with Network() as net, Postgres() as database:
    database.sql("create table fees (amount int); insert into fees values (1), (2)")
    found, stands = [], False
    for table, body in TRIGGERS.items():
        database.sql(f"""
            create table {table} ({COLUMNS}{", clerk text not null" * (table == "widened" and not CONTROL)});
            create function {table}() returns trigger as $$ declare fee int; begin
                {"return null;" if CONTROL else body}
            end $$ language plpgsql;
            create trigger file after insert on {table} for each row when (new.kind = 'data') execute function {table}();""")
        net.create(f"{table} dead")
        lots(net, f"{table} lot", app=table)
        net.ok("write", f"{table} lot", "--lines", stdin="order 1\norder 2\norder 3\n")
        flags = ("--group", "books", "--dead-letter", f"{table} dead", "--table", table, "--to", database.url)
        code, _, said = net.text("pipe", "--app", table, *flags)
        print(table, said)
        letters = [json.loads(line["data"]) for line in net.ok("read", f"{table} dead") if line["kind"] == "data"]
        orders = sum(letter["kind"] == "data" for letter in letters)
        found.append(f"{table}: exit {code}, {orders} of 3 orders given up")
        stands |= orders > 0
finish(stands, "; ".join(found))
