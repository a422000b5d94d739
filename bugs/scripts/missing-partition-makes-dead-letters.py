"""A lot whose partition does not exist as yet must not lose its orders to dead letters.

Promise: "A fault of the set-up makes no dead letter" (crates/keelway/README.md).

The table has a partition for each lot. That of a new lot is made 20 s late. Meanwhile the new lot gets five good orders,
and an older one gets five a second. All must be booked in the end. With --control the older lot is quiet.

Cause: `Blame::settle` (crates/keelway/src/commands/pipe/blame.rs) takes data of any namespace as proof against a
suspect. `takes_a_neighbour` has shown that no payload passes in the suspect's place, but that counts for nothing.
"""

from connectorskit import *

COLUMNS = "ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea, primary key (ns, seq)"

with Network() as net, Postgres() as database:
    net.create("dead")
    old, new = lots(net, "old", "new")
    database.sql(f"""create table books ({COLUMNS}) partition by list (ns);
        create table books_old partition of books for values in ('{old}')""")
    flags = ("--group", "books", "--follow", "--dead-letter", "dead", "--table", "books")
    worker = start(net, "pipe", "--app", "house", *flags, "--to", database.url)
    net.ok("write", "old", "bid")
    wait(lambda: database.data("books"), 30) or setup_failed(f"nothing was booked: {worker.said()}")
    net.ok("write", "new", "--lines", stdin="".join(f"order {number}\n" for number in range(5)))
    end = time.monotonic() + 20
    while time.monotonic() < end:
        CONTROL or net.ok("write", "old", "bid")
        time.sleep(0.2)
    database.sql(f"create table books_new partition of books for values in ('{new}')")
    letters = lambda: [json.loads(line["data"]) for line in net.ok("read", "dead") if line["kind"] == "data"]
    given_up = lambda: [letter for letter in letters() if letter["kind"] == "data"]
    wait(lambda: len(database.data("books_new")) + len(given_up()) == 5, 40)
    print(worker.said())
    booked = len(database.data("books_new"))
    finish(
        booked < 5,
        f"{booked} of 5 orders booked, and {len(given_up())} given up: { ({one['error'] for one in given_up()}) }",
    )
