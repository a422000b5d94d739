"""Any error that an order causes makes its dead letter, and no fault of the set-up makes one."""

import json
import subprocess

import psycopg
import pytest

from rig import BOOKED, House, open_house, until
from test_database import PIPE

# The worker may only insert into these. STEP is what its trigger does for each order.
SCHEMA = """
    create table keelway_entries (
        ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea,
        constraint own_order unique (data), primary key (ns, seq));
    create table orders (id text primary key deferrable initially deferred);
    create table customers as select 'good' as name;
    create user plain;
    grant create on schema public to plain;
    grant insert on keelway_entries, orders to plain;
    grant select on customers to plain;
    alter user plain set statement_timeout = '2s';
    create function step() returns trigger language plpgsql as $$ declare found_name text; begin
        STEP;
        return new;
    end $$;
    create trigger step before insert on keelway_entries for each row when (new.kind = 'data')
        execute function step()"""

RELAY = "insert into orders values (new.data)"
BAD_ORDERS = {
    "a value that is too deep": "perform (case new.data when 'bad' then repeat('[', 30000) end)::jsonb",
    "a row that is not found": "select name into strict found_name from customers where new.data ^@ name",
    "an assertion": "assert new.data <> 'bad'",
    "a code of its own": "if new.data = 'bad' then raise insufficient_privilege; end if",
    "a table that the order names": "execute format('table %I', replace(new.data, 'good', 'customers'))",
    "a unique index in another table": f"{RELAY}; insert into orders select 'bad' where new.data = 'bad'",
}
FAULTS_OF_THE_SET_UP = {
    "no right to the table": "revoke insert on keelway_entries from plain",
    "no right to the trigger's table": "revoke insert on orders from plain",
    "no such table": "alter table orders rename to others",
    "no such column": "alter table keelway_entries rename signer to author",
    "a column that nothing fills": """
        alter table keelway_entries add clerk text not null default '';
        alter table keelway_entries alter clerk drop default;
        drop trigger step on keelway_entries""",
    "a trigger that returns nothing": """
        create or replace function step() returns trigger language plpgsql as $$ begin end $$""",
    "no policy": "alter table keelway_entries enable row level security",
    "a trigger for each statement": """
        create function shut() returns trigger language plpgsql as $$ begin raise 'stocktaking'; end $$;
        create trigger shut before insert on keelway_entries execute function shut()""",
    "a full disk": """
        create or replace function step() returns trigger language plpgsql
            as $$ begin raise disk_full; end $$""",
}


def set_up(house: House, step: str) -> list[str]:
    """Returns the command of a worker."""
    house.db.execute(SCHEMA.replace("STEP", step).encode())
    house.cli("ns", "create", "dead")
    return house.command(*PIPE, house.database.replace("clerk@", "plain@"), "--dead-letter", "dead")


def books(house: House) -> tuple[list[str], list[str]]:
    """The orders that are booked, and those that have a letter."""
    letters = [json.loads(line["data"]).get("data") for line in house.cli("read", "dead")[1:]]
    return sorted(data for _, _, data in house.db.execute(BOOKED["pipe"].encode())), letters


@pytest.mark.parametrize("step", BAD_ORDERS.values(), ids=list(BAD_ORDERS))
def test_a_bad_order_gets_its_letter_whatever_its_error(step: str) -> None:
    with open_house() as house:
        house.create(range(1))
        worker = set_up(house, step)
        house.cli("write", "lot 0", "--lines", lines="bad\ngood\n")
        subprocess.run(worker, check=True)
        assert books(house) == (["good"], ["bad"])


def test_a_run_of_bad_orders_does_not_hold_up_a_lone_lot() -> None:
    with open_house() as house:
        house.create(range(1))
        worker, bad = set_up(house, BAD_ORDERS["a row that is not found"]), [f"bad {n}" for n in range(12)]
        house.cli("write", "lot 0", "--lines", lines="\n".join([*bad, "good"]))
        subprocess.run([*worker, "--tries", "1"], check=True)
        assert books(house) == (["good"], bad)


def test_an_order_that_waits_for_a_lock_holds_up_only_its_lot_and_gets_no_letter() -> None:
    with open_house() as house:
        house.create(range(2))
        worker = set_up(house, "if new.data = 'refund' then insert into orders values ('refund'); end if")
        house.cli("write", "lot 0", "--lines", lines="refund\ngood\n")
        house.cli("write", "lot 1", "other")
        with psycopg.connect(house.database) as blocker:
            blocker.execute("lock orders in share mode")
            assert subprocess.run(worker, check=False).returncode == 1
            assert books(house) == (["other"], [])
        subprocess.run(worker, check=True)
        assert books(house) == (["good", "other", "refund"], [])


def test_another_lots_orders_make_no_letter_of_a_lot_that_lacks_its_partition() -> None:
    with open_house() as house:
        old, new = house.create(range(2))
        house.db.execute(
            f"""create table keelway_entries (
                ns text, seq bigint, time timestamptz, kind text, signer text, data text, bytes bytea
            ) partition by list (ns);
            create table old partition of keelway_entries for values in ('{old}')""".encode()
        )
        house.cli("ns", "create", "dead")
        command = house.command(*PIPE, house.database, "--dead-letter", "dead", "--follow", "--tries", "1")
        worker = subprocess.Popen(command, stderr=subprocess.PIPE)
        house.stack.callback(house.stack.enter_context(worker).kill)
        assert worker.stderr
        assert b"no partition" in worker.stderr.readline()
        bids = house.bid([new])
        for _ in range(10):
            bids += house.bid([old])
            until(lambda: house.count(BOOKED["pipe"]) >= len(bids) - 1)  # noqa: B023
        house.db.execute(b"create table others partition of keelway_entries default")
        until(lambda: house.count(BOOKED["pipe"]) + len(books(house)[1]) >= len(bids))
        assert books(house) == (sorted(data for _, _, data in bids), [])


def test_a_repeated_order_is_not_taken_for_a_clash_of_numbers() -> None:
    with open_house() as house:
        house.create(range(1))
        worker = set_up(house, "null")
        house.cli("write", "lot 0", "--lines", lines="(ns, seq)=\n(ns, seq)=\ngood\n")
        subprocess.run(worker, check=True)
        assert books(house) == (["(ns, seq)=", "good"], ["(ns, seq)="])


@pytest.mark.parametrize("fault", FAULTS_OF_THE_SET_UP.values(), ids=list(FAULTS_OF_THE_SET_UP))
def test_a_fault_of_the_set_up_makes_no_letter(fault: str) -> None:
    with open_house() as house:
        house.create(range(2))
        worker = set_up(house, RELAY)
        house.cli("write", "lot 0", "first")
        subprocess.run(worker, check=True)
        house.db.execute(fault.encode())
        for lot in "lot 0", "lot 1":
            house.cli("write", lot, "--lines", lines="".join(f"{lot} {number}\n" for number in range(3)))
        assert subprocess.run([*worker[:-1], "5s", "--tries", "1"], check=False).returncode == 1
        assert books(house) == (["first"], [])


def test_a_following_worker_books_all_once_its_trigger_has_its_right() -> None:
    with open_house() as house:
        lots = house.create(range(3))
        command = set_up(house, RELAY)
        house.db.execute("revoke insert on orders from plain")
        bids = house.bid(lots * 3)
        worker = subprocess.Popen([*command, "--follow"], stderr=subprocess.PIPE)
        house.stack.callback(house.stack.enter_context(worker).kill)
        assert worker.stderr
        assert any(b"permission denied for table orders" in line for line in worker.stderr)
        house.db.execute("grant insert on orders to plain")
        until(lambda: house.count(BOOKED["pipe"]) + len(books(house)[1]) == len(bids))
        assert books(house) == (sorted(data for _, _, data in bids), [])


@pytest.mark.parametrize("source", ["--app=house", "lot 0"])
def test_a_backlog_is_booked_in_statements_that_fit_the_time_out(source: str) -> None:
    with open_house() as house:
        lots = house.create(range(1))
        set_up(house, "perform pg_sleep(0.01)")
        bids = house.bid(lots * 500)
        house.cli("pipe", source, "--group", "settle", "--to", house.database.replace("clerk@", "plain@"))
        assert sorted(house.db.execute(BOOKED["pipe"].encode())) == sorted(bids)


def test_an_order_that_runs_out_of_time_once_ends_no_worker_of_one_lot() -> None:
    with open_house() as house:
        lots = house.create(range(1))
        house.db.execute("create sequence tries; grant all on tries to public")
        set_up(house, "perform pg_sleep(60) where nextval('tries') < 3")
        bids = house.bid(lots)
        house.cli("pipe", "lot 0", "--group", "settle", "--to", house.database.replace("clerk@", "plain@"))
        assert list(house.db.execute(BOOKED["pipe"].encode())) == bids


def test_a_backlog_is_booked_in_statements_that_keep_their_connection() -> None:
    with open_house() as house:
        lots = house.create(range(1))
        cut = "clock_timestamp() > statement_timestamp() + interval '1 s'"
        worker = set_up(
            house, f"perform pg_sleep(0.01); perform pg_terminate_backend(pg_backend_pid()) where {cut}"
        )
        bids = house.bid(lots * 300)
        subprocess.run(worker, check=True)
        assert books(house) == (sorted(data for _, _, data in bids), [])


def test_pipe_passes_over_a_host_that_takes_only_reads() -> None:
    with open_house() as house, open_house() as standby:
        lots = house.create(range(1))
        house.cli(*PIPE, standby.database)
        standby.db.execute("alter database postgres set default_transaction_read_only = on")
        bids = house.bid(lots)
        hosts = (one.database.partition("host=")[2].replace("/", "%2F") for one in (standby, house))
        subprocess.run(
            [*house.command(*PIPE, f"postgres://clerk@{','.join(hosts)}/postgres")[:-1], "20s"], check=True
        )
        assert list(house.db.execute(BOOKED["pipe"].encode())) == bids
