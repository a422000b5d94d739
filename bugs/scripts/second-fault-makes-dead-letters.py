"""A fault of the set-up that comes back must make no dead letter.

Promise: "A fault of the set-up makes no dead letter" (crates/keelway/README.md). journal/whose-fault.md names this
case, a right that is revoked twice, as mended.

A trigger files each order under `bids`. The worker's right to that table is revoked, and three lots get one good order
each, which pause. After 16 s the right is granted, and an order of a fourth lot is booked. Then the right is revoked
again for 35 s, and granted for good. All four orders must be booked. With --control it is revoked only once.

Cause: `Blame` (crates/keelway/src/commands/pipe/blame.rs) keeps `is_sound` until an entry fails for the first time. The
orders that pause are known suspects and have used up their tries, so one failure after the proof gives each up.
`Booking::book` then tries no witness, which would have failed too.
"""

from connectorskit import *

SCHEMA = """
    create role clerk login;
    grant all on schema public to clerk;
    create table books (ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea,
        primary key (ns, seq));
    create table bids (what text);
    grant all on books, bids to clerk;
    create function file() returns trigger as $$ begin insert into bids values (new.data); return null; end $$ language plpgsql;
    create trigger file after insert on books for each row when (new.kind = 'data') execute function file();"""
REVOKE, GRANT = "revoke all on bids from clerk", "grant all on bids to clerk"

with Network() as net, Postgres() as database:
    database.sql(SCHEMA)
    net.create("dead")
    lots(net, "a", "b", "c", "busy")
    flags = ("--group", "books", "--follow", "--dead-letter", "dead", "--table", "books")
    worker = start(net, "pipe", "--app", "house", *flags, "--to", database.url_of(user="clerk"))
    net.ok("write", "busy", "first")
    wait(lambda: database.data("books") == ["first"], 30) or setup_failed(f"nothing was booked: {worker.said()}")
    database.sql(REVOKE)
    for lot in "abc":
        net.ok("write", lot, f"order {lot}")
    time.sleep(16)
    database.sql(GRANT)
    net.ok("write", "busy", "second")
    wait(lambda: "second" in database.data("books"), 30) or setup_failed(f"nothing was booked: {worker.said()}")
    CONTROL or database.sql(REVOKE)
    time.sleep(35)
    database.sql(GRANT)
    letters = lambda: [json.loads(line["data"]) for line in net.ok("read", "dead") if line["kind"] == "data"]
    wait(lambda: len(database.data("books")) + len(letters()) == 5, 35)
    print(worker.said())
    given_up = [f"{letter['data']}: {letter['error']}" for letter in letters()]
    finish(len(database.data("books")) < 5, f"booked {database.data('books')}; dead letters {given_up}")
