"""With bad entries, killed workers and a failing database, each bid is booked once or is a dead letter."""

import json
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig import BOOKED, open_house, until
from test_database import PIPE, SESSIONS

# One bid in 37 breaks the check, and now and then the server says that it is shutting down.
TABLE = """
    create table keelway_entries (
        ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea,
        arrival bigserial,
        primary key (ns, seq), constraint fair check ((data::jsonb->>'bid')::int % 37 <> 5));
    create sequence statements;
    create function falter() returns trigger language plpgsql as $$ begin
        if nextval('statements') % 29 = 0 then raise sqlstate '57P01'; end if;
        return null;
    end $$;
    create trigger falter after insert on keelway_entries execute function falter()"""


def test_each_bid_is_booked_once_or_is_a_dead_letter_in_order() -> None:
    dice = random.Random(0)
    with open_house() as house, ThreadPoolExecutor() as threads:
        house.db.execute(TABLE)
        lots = house.create(range(40))
        house.cli("ns", "create", "dead")
        flags = "--follow", "--lease", "2s", "--dead-letter", "dead", "--closes"

        def start() -> subprocess.Popen[bytes]:
            worker = house.stack.enter_context(subprocess.Popen(house.command(*PIPE, house.database, *flags)))
            house.stack.callback(worker.kill)
            return worker

        workers, bids = [start() for _ in range(3)], []
        for turn in range(8):
            bidding = threads.submit(house.bid, dice.choices(lots, range(1, 41), k=400))
            booked = house.count(BOOKED["pipe"])
            until(lambda: house.count(BOOKED["pipe"]) > booked)  # noqa: B023
            workers.pop(0).kill()
            workers.append(start())
            if turn % 3 == 0:
                house.db.execute(f"select pg_terminate_backend(pid) {SESSIONS}".encode())
            bids += bidding.result()
        for lot in lots:
            house.cli("ns", "close", lot)
        until(lambda: house.count("select from keelway_notices") == len(lots))

        bad = sorted(bid for bid in bids if json.loads(bid[2])["bid"] % 37 == 5)
        letters = [json.loads(line["data"]) for line in house.cli("read", "dead")[1:]]
        letters.sort(key=lambda letter: letter["ns"])
        assert [(letter["ns"], letter["seq"], letter["data"]) for letter in letters] == bad
        assert all('"fair"' in letter["error"] for letter in letters)
        rows = house.db.execute(f'{BOOKED["pipe"]} order by ns collate "C", arrival'.encode())
        assert list(rows) == sorted(set(bids) - set(bad))
        closes = house.db.execute("select ns, kind, seq from keelway_notices")
        assert sorted(closes) == sorted(
            (lot, "closed", 2 + sum(bid[0] == lot for bid in bids)) for lot in lots
        )


def test_pipe_goes_on_to_the_next_host_if_one_is_silent() -> None:
    with open_house() as house, socket.create_server(("127.0.0.1", 0)) as silent:
        bids = house.bid(house.create(range(1)))
        folder = house.database.partition("host=")[2].replace("/", "%2F")
        url = f"postgres://clerk@127.0.0.1:{silent.getsockname()[1]},{folder}:5432/postgres?connect_timeout=2"
        house.cli(*PIPE, url)
        assert list(house.db.execute(BOOKED["pipe"].encode())) == bids
