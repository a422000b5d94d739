"""Each bid is booked exactly once, whatever the database does."""

import os
import signal
import socket
import subprocess
import threading
from contextlib import suppress

import psycopg
import pytest

from rig import BOOKED, House, open_house, until
from test_settle import await_books

TABLES = {
    "example": ["bids", "places", "fences"],
    "pipe": ["keelway_entries", "keelway_places", "keelway_fences"],
}
SESSIONS = "from pg_stat_activity where backend_type = 'client backend' and pid <> pg_backend_pid()"
PIPE = ("pipe", "--app", "house", "--group", "settle", "--to")
POOLERS_ERRORS = [
    (b"server login has been failing, try again later (server_login_retry)", True),
    (b"no more connections allowed (max_client_conn)", True),
    (b"password authentication failed", False),
]


def back_up(house: House, kind: str) -> None:
    house.db.execute("".join(f"create table old_{one} as table {one};" for one in TABLES[kind]).encode())


def restore(house: House, kind: str) -> None:
    steps = (f"delete from {one}; insert into {one} table old_{one};" for one in reversed(TABLES[kind]))
    house.db.execute("".join(steps).encode())


@pytest.mark.parametrize("kind", BOOKED)
def test_what_a_restore_undoes_is_booked_again(kind: str) -> None:
    with open_house() as house:
        busy, quiet = house.create(range(2))
        bids = house.bid([busy, quiet])
        house.start_worker(kind)
        await_books(house, kind, bids, workers=1)
        back_up(house, kind)
        bids += house.bid([quiet])
        await_books(house, kind, bids, workers=1)
        # The second time, the fences go back to before the worker's claim.
        for _ in range(2):
            restore(house, kind)
            bids += house.bid([busy])
            await_books(house, kind, bids, workers=1)
        restore(house, kind)
        await_books(house, kind, bids, workers=1)


def test_the_example_outlasts_a_session_that_ends() -> None:
    with open_house() as house:
        lots, bids = house.create(range(1)), []
        house.start_worker("example")
        for _ in range(2):
            bids += house.bid(lots)
            await_books(house, "example", bids, workers=1)
            house.db.execute(f"select pg_terminate_backend(pid) {SESSIONS}".encode())


def start_hasty_pipe(house: House, url: str = "") -> None:
    command = [*house.command(*PIPE, url or house.database, "--follow", "--lease", "1m")[:-1], "3s"]
    house.stack.callback(house.stack.enter_context(subprocess.Popen(command)).kill)


def test_pipe_outlasts_a_session_that_ends_or_goes_silent() -> None:
    with open_house() as house:
        lots = house.create(range(1))
        start_hasty_pipe(house)
        bids = house.bid(lots)
        await_books(house, "pipe", bids, workers=1)
        house.db.execute(f"select pg_terminate_backend(pid) {SESSIONS}".encode())
        bids += house.bid(lots)
        await_books(house, "pipe", bids, workers=1)
        sessions = [pid for (pid,) in house.db.execute(f"select pid {SESSIONS} and state = 'idle'".encode())]
        try:
            for session in sessions:
                os.kill(session, signal.SIGSTOP)
            await_books(house, "pipe", bids + house.bid(lots), workers=1)
        finally:
            for session in sessions:
                os.kill(session, signal.SIGCONT)


def slow_down(house: House, tracks: str, seconds: int) -> None:
    house.cli(*PIPE, house.database)
    house.db.execute(f"alter database postgres set track_activities = {tracks}".encode())
    house.db.execute(
        f"""
        create function work() returns trigger language plpgsql
            as 'begin perform pg_sleep({seconds}); return new; end';
        create trigger work before insert on keelway_entries for each row execute function work()""".encode()
    )


@pytest.mark.parametrize("tracks", ["on", "off"])
def test_pipe_waits_for_a_batch_that_takes_longer_than_its_timeout(tracks: str) -> None:
    with open_house() as house:
        lots = house.create(range(1))
        slow_down(house, tracks, seconds=7)
        bids = house.bid(lots)
        start_hasty_pipe(house)
        await_books(house, "pipe", bids, workers=1)


def test_a_pipe_that_does_not_follow_outlasts_a_slow_table_too() -> None:
    with open_house() as house:
        lots = house.create(range(1))
        slow_down(house, "off", seconds=21)
        bids = house.bid(lots)
        subprocess.run([*house.command(*PIPE, house.database)[:-1], "5s"], check=True)
        assert list(house.db.execute(BOOKED["pipe"].encode())) == bids


def test_pipe_gives_up_a_statement_of_which_the_server_has_only_a_part() -> None:
    with open_house() as house, socket.create_server(("127.0.0.1", 0)) as relay:
        lots = house.create(range(1))
        bids, is_cut = house.bid(lots), threading.Event()

        def carry(source: socket.socket, sink: socket.socket) -> None:
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    if b'{"bid"' in data and not is_cut.is_set():
                        is_cut.set()
                        sink.sendall(data.partition(b'{"bid"')[0])
                        return
                    sink.sendall(data)

        def serve() -> None:
            with suppress(OSError):
                while True:
                    ends = [relay.accept()[0], socket.socket(socket.AF_UNIX)]
                    ends[1].connect(f"{house.db.info.host}/.s.PGSQL.5432")
                    for way in ends, ends[::-1]:
                        house.stack.enter_context(way[0])
                        threading.Thread(target=carry, args=way, daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        start_hasty_pipe(house, f"postgres://clerk@127.0.0.1:{relay.getsockname()[1]}/postgres")
        await_books(house, "pipe", bids, workers=1)
        assert is_cut.is_set()


def test_pipe_waits_out_a_poolers_lost_server_and_not_its_refusal() -> None:
    with open_house() as house, socket.create_server(("127.0.0.1", 0)) as pooler:
        house.create(range(1))
        url = f"postgres://clerk@127.0.0.1:{pooler.getsockname()[1]}/house?sslmode=disable"
        pipe = subprocess.Popen(house.command(*PIPE, url, "--follow"), stderr=subprocess.PIPE)
        house.stack.callback(house.stack.enter_context(pipe).kill)
        assert pipe.stderr
        for said, passes in POOLERS_ERRORS:
            with pooler.accept()[0] as link:
                link.recv(1000)
                error = b"SFATAL\0C08P01\0M" + said + b"\0\0"
                link.sendall(b"E" + (4 + len(error)).to_bytes(4, "big") + error)
                line = pipe.stderr.readline()
                assert (said in line, b"Trying again" in line) == (True, passes)
        assert pipe.wait() == 1


def test_pipe_leaves_no_session_waiting_for_a_lock() -> None:
    with open_house() as house:
        lots = house.create(range(1))
        house.cli(*PIPE, house.database)
        bids = house.bid(lots)
        with psycopg.connect(house.database) as blocker:
            blocker.execute("lock table keelway_entries")
            start_hasty_pipe(house)
            seen: set[int] = set()

            def has_tried_twice() -> bool:
                waiting = house.db.execute(f"select pid {SESSIONS} and wait_event_type = 'Lock'".encode())
                seen.update(pid for (pid,) in waiting)
                return len(seen) >= 2

            until(has_tried_twice)
            until(lambda: house.count(f"select {SESSIONS} and pid in {(*seen,)}") == 0)
        await_books(house, "pipe", bids, workers=1)


def test_pipe_uses_the_tables_of_0_5_0_with_no_right_to_create_and_no_named_statement() -> None:
    with open_house() as house:
        [lot] = house.create(range(1))
        house.cli("pipe", "--app", "house", "--group", "settle", "--exec", "true")
        house.db.execute("""
            create table keelway_fences (grp text, share smallint, fence bigint not null,
                primary key (grp, share));
            create table keelway_places (grp text collate "C", ns text collate "C", cursor text not null,
                primary key (grp, ns));
            create table keelway_entries (ns text collate "C", seq bigint, time timestamptz not null,
                kind text not null, signer text, data text, bytes bytea, primary key (ns, seq));
            create function named() returns bigint return (select count(*) from pg_prepared_statements);
            alter table keelway_entries add named bigint default named();
            create user plain;
            grant all on all tables in schema public to plain;
            revoke create on schema public from public""")
        house.db.execute(
            "insert into keelway_places values (%s, %s, %s)", [house.lag()["group"], lot, f"{lot}:1"]
        )
        house.bid([lot])
        house.cli(*PIPE, house.database.replace("clerk@", "plain@"))
        # Behind a pooler, a named statement would be run by other pipes.
        assert list(house.db.execute("select seq, named from keelway_entries")) == [(2, 0)]
        stranger = house.command(*PIPE, house.database.replace("clerk@", "nobody@"), "--follow")
        assert subprocess.run(stranger, check=False).returncode == 1


def test_text_that_the_database_cannot_hold_is_booked_as_bytes() -> None:
    with open_house() as house:
        house.create(range(1))
        house.db.execute("create database narrow template template0 encoding 'LATIN1'")
        for text in "café", "é €", "é":
            house.cli("write", "lot 0", text)
        url = house.database.replace("/postgres?", "/narrow?")
        house.cli(*PIPE, url)
        with psycopg.connect(url, client_encoding="utf8") as narrow:
            rows = narrow.execute("select data, bytes from keelway_entries where seq > 1 order by seq")
            assert list(rows) == [("café", None), (None, "é €".encode()), ("é", None)]


def test_groups_share_a_table_if_their_rows_are_equal() -> None:
    with open_house() as house:
        lots, bids = house.create(range(2)), []
        for group in "ab":
            bids += house.bid(lots)
            house.cli("pipe", "--app", "house", "--group", group, "--to", house.database)
            assert sorted(house.db.execute(BOOKED["pipe"].encode())) == sorted(bids)
        house.db.execute("update keelway_entries set data = 'lost' where seq = 2")
        ran = subprocess.run(house.command(*PIPE, house.database), capture_output=True, check=False)
        assert (ran.returncode, b"another row" in ran.stderr) == (1, True)
