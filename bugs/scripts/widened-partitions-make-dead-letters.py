"""A `not null` column that nothing fills must make no dead letter, also in a table that has partitions or a trigger.

Promise: "A fault of the set-up makes no dead letter" (crates/keelway/README.md).

A migration has added such a column to each of four set-ups, and each gets three good orders from `pipe --dead-letter`.
- `plain`: the sink's table.
- `parted`: the same, with partitions.
- `checked`: the same, with a trigger that only looks at each row before it is inserted.
- `filed`: the table under which a trigger files each order.
The worker may end or wait, but must give up no order. With --control the column has a default.

Cause: `IS_UNFILLED` (crates/keelway/src/commands/pipe/postgres/sql.rs) wants the error to name the sink's own table,
where PostgreSQL names the partition, and gives up at any such trigger. Code 23502 is then `Doubt::None`, so no
neighbour is tried.
"""

from connectorskit import *

COLUMNS = "ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea, primary key (ns, seq)"
CLERK = "clerk text not null" + " default ''" * CONTROL
SCHEMA = f"""
    create table plain ({COLUMNS}, {CLERK});
    create table parted ({COLUMNS}, {CLERK}) partition by hash (ns);
    create table part_0 partition of parted for values with (modulus 2, remainder 0);
    create table part_1 partition of parted for values with (modulus 2, remainder 1);
    create table checked ({COLUMNS}, {CLERK});
    create function look() returns trigger as $$ begin
        if new.data = 'junk' then raise 'junk'; end if; return new; end $$ language plpgsql;
    create trigger look before insert on checked for each row execute function look();
    create table filed ({COLUMNS});
    create table bids (what text, {CLERK});
    create function file() returns trigger as $$ begin insert into bids values (new.data); return null; end $$ language plpgsql;
    create trigger file after insert on filed for each row when (new.kind = 'data') execute function file();"""

with Network() as net, Postgres() as database:
    database.sql(SCHEMA)
    found, stands = [], False
    for table in ("plain", "parted", "checked", "filed"):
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
