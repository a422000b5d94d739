"""Each bid is booked exactly once, through a kill, a freeze and the loss of a node."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from rig import BOOKED, House, open_house, until

WAITING = "select from pg_stat_activity where wait_event_type = 'Lock'"


def await_books(house: House, kind: str, bids: list[tuple[str, int, str]], workers: int) -> None:
    until(
        lambda: kind == "example" or house.count("select from pg_tables where tablename = 'keelway_entries'")
    )
    until(lambda: house.count(BOOKED[kind]) >= len(bids))

    def is_even() -> bool:
        shares = [worker["shares"] for worker in house.lag()["workers"]]
        return (len(shares), sum(shares)) == (workers, 64) and max(shares) - min(shares) <= 1

    until(is_even)
    assert sorted(house.db.execute(BOOKED[kind].encode())) == sorted(bids)


@pytest.mark.parametrize(("kind", "count"), [("example", 5000), ("pipe", 500)])
def test_three_workers_book_each_bid_once(kind: str, count: int) -> None:
    with open_house() as house, ThreadPoolExecutor() as threads:
        lots = house.create(range(count))
        bids = house.bid(lots)
        killed, frozen, steady = (house.start_worker(kind) for _ in range(3))
        await_books(house, kind, bids, workers=3)

        # The faults strike while each worker has a batch in the database, whose fate it never learns.
        with psycopg.connect(house.database) as blocker:
            blocker.execute("lock table bids" if kind == "example" else "lock table keelway_entries")
            bidding = threads.submit(house.bid, 2 * lots)
            until(lambda: house.count(WAITING) == 3)
            killed.kill()
            frozen.send_signal(signal.SIGSTOP)
        os.kill(house.nodes[0]["pid"], signal.SIGKILL)
        later = house.create(range(count, count + 200))
        bids += bidding.result() + house.bid(later)
        await_books(house, kind, bids, workers=1)

        frozen.send_signal(signal.SIGCONT)
        bids += house.bid(lots + later)
        await_books(house, kind, bids, workers=2)
        until(lambda: house.lag()["lag"] == 0)
        assert (frozen.poll(), steady.poll(), house.count(BOOKED[kind])) == (None, None, len(bids))


@pytest.mark.parametrize("kind", BOOKED)
def test_the_fence_stops_a_batch_that_arrives_after_its_claim_has_ended(kind: str) -> None:
    with open_house() as house:
        lots = house.create(range(20))
        bids = house.bid(lots)
        late = house.start_worker(kind)
        await_books(house, kind, bids, workers=1)
        until(lambda: house.lag()["lag"] == 0)

        # Its next batch waits in the socket of its stopped session, until another worker has booked the same.
        others = "backend_type = 'client backend' and pid <> pg_backend_pid()"
        [(session,)] = house.db.execute(f"select pid from pg_stat_activity where {others}".encode())
        os.kill(session, signal.SIGSTOP)
        try:
            bids += house.bid(lots)
            until(lambda: has_unread_bytes(session))
            late.send_signal(signal.SIGSTOP)
            house.start_worker(kind)
            await_books(house, kind, bids, workers=1)
        finally:
            os.kill(session, signal.SIGCONT)
        late.send_signal(signal.SIGCONT)
        await_books(house, kind, bids + house.bid(lots), workers=2)


def has_unread_bytes(pid: int) -> bool:
    sockets = subprocess.check_output(["ss", "--unix", "--processes", "--no-header"], text=True)
    return any(f"pid={pid}," in line and line.split()[2] != "0" for line in sockets.splitlines())


def test_pipe_books_any_payload_in_any_table() -> None:
    with open_house() as house:
        house.create(range(1))
        for payload in b"caf\xc3\xa9 '; \\", b"zero \0", b"\xff", b"":
            subprocess.run(house.command("write", "lot 0"), input=payload, check=True)
        for _ in range(2):
            house.cli("pipe", "lot 0", "--group", "g", "--to", house.database, "--table", 'public.a "b"')
        assert list(house.db.execute('select data, bytes from "a ""b""" order by seq')) == [
            (None, None),
            ("café '; \\", None),
            (None, b"zero \0"),
            (None, b"\xff"),
            ("", None),
        ]
        times = house.db.execute('select extract(epoch from time) * 1000 from "a ""b""" order by seq')
        assert [time for (time,) in times] == [entry["time"] for entry in house.cli("read", "lot 0")]
