#!/usr/bin/env python3
"""Settles an app's orders into PostgreSQL while everything fails, and judges the books. It needs root and psycopg.

Two groups settle the same lots: three of `keelway pipe`, and two of `clerk.py` behind the proxy. Only what a fault has
killed is started again. It exits 1 unless each good order is booked once, each bad one has one dead letter, each lot's
close follows its last order, and no process has ended by itself.
"""

import argparse
import itertools
import os
import random
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "kits"))

import fieldnet
from connectorskit import *
from settling_judge import Books, Order, judge, missed_plants

OPEN_LOTS, LOT_LIFE_S, TOKEN = 8, (15, 45), "settling-token-of-the-proxy"
# How long the workers may take to finish once the faults have ended. Only a hang reaches it.
DRAIN_S = 300
# Each kind of bad order, with its share of all. `pipe`'s table turns each down with another error.
BAD = {"garbled": 0.004, "deep": 0.001, "stranger": 0.004, "misfiled": 0.001, "repeated": 0.002}

SCHEMA = """
    create table keelway_entries (ns text, seq bigint, time timestamptz, kind text, signer text, data text,
        bytes bytea, primary key (ns, seq));
    create table keelway_notices (grp text, ns text, kind text, seq bigint, first bigint, time timestamptz,
        era integer not null default 0, primary key (grp, ns, kind, seq, era));
    create table customers as select 'good' as name union values ('misfiled');
    create table orders (id text primary key);
    create table arrivals (arrival bigserial, lot text, seq bigint, data text);
    create function settle() returns trigger language plpgsql as $$
        declare doc jsonb := new.data; customer text;
    begin
        select name into strict customer from customers where name = doc->>'kind';
        execute format('insert into %I values ($1)', case customer when 'misfiled' then 'attic' else 'orders' end)
            using doc->>'id';
        insert into arrivals (lot, seq, data) values (new.ns, new.seq, new.data);
        return null;
    end $$;
    create function close() returns trigger language plpgsql as $$ begin
        insert into arrivals (lot, seq) values (new.ns, new.seq);
        return null;
    end $$;
    create trigger settle after insert on keelway_entries for each row when (new.kind = 'data') execute function settle();
    create trigger close after insert on keelway_notices for each row execute function close();
    create role books login;
    alter role books set statement_timeout = '2s';
    grant create on schema public to books;
    grant select, insert on all tables in schema public to books;
    grant usage on all sequences in schema public to books;

    alter table bids add arrival bigserial, add check (convert_from(data, 'utf8') like '{"kind": "good"%');
    create unique index on bids (data) where length(data) < 1000"""
ROWS = {
    "books": "select json_build_array(lot, seq, data) from arrivals order by arrival",
    "clerks": "select json_build_array(lot, seq, convert_from(data, 'utf8')) from bids order by arrival",
}
CLOSES = "select (select count(*) from arrivals where data is null), (select count(*) from bids where data is null)"


class Pair:
    """A primary and a standby that it does not wait for, so a failover can undo what was booked."""

    def __init__(self, database: Postgres) -> None:
        self.database, self.ports, self.servers = database, [database.port, free_port()], [database.server, None]
        self.folders, self.primary = ["data", "other"], 0
        self.copy()

    def url(self, user: str) -> str:
        return f"postgres://{user}@{','.join(f'127.0.0.1:{port}' for port in self.ports)}/postgres"

    def sql(self, text: str) -> list[str]:
        return self.database.sql(text, self.database.url_of(self.ports[self.primary]))

    def start(self, at: int) -> None:
        flags = ("-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=", "-c", "fsync=off")
        program = self.database.bin / "postgres"
        self.servers[at] = self.database.spawn(program, "-D", self.folders[at], "-p", self.ports[at], *flags)
        self.database.await_answer(self.database.url_of(self.ports[at]))

    def stop(self, at: int, how: int = signal.SIGQUIT) -> None:
        self.servers[at].send_signal(how)
        self.servers[at].wait()

    def copy(self) -> None:
        folder, url = self.folders[1 - self.primary], self.database.url_of(self.ports[self.primary])
        shutil.rmtree(self.database.folder / folder, ignore_errors=True)
        copy = self.database.spawn(self.database.bin / "pg_basebackup", "-d", url, "-D", folder, "-RNc", "fast")
        copy.wait() and setup_failed(f"no base backup: {self.database.log()}")
        self.start(1 - self.primary)

    def restart(self, how: int, away_s: float) -> None:
        self.stop(self.primary, how)
        time.sleep(away_s)
        self.start(self.primary)

    def fail_over(self, lost_s: float) -> None:
        self.stop(1 - self.primary, signal.SIGINT)
        time.sleep(lost_s)
        self.stop(self.primary)
        self.primary = 1 - self.primary
        self.start(self.primary)
        self.sql("select pg_promote(true, 300)")
        self.copy()


class Service:
    """A process that is started again only after a fault has killed it."""

    def __init__(self, net: Network, name: str, *command: object) -> None:
        self.net, self.name, self.command, self.log = net, name, [*map(str, command)], net.home / f"{name}.log"
        self.start()

    def start(self) -> None:
        with open(self.log, "a") as log:
            env = {**self.net.env, "KEELWAY_PROXY_TOKEN": TOKEN}
            self.child = subprocess.Popen(self.command, env=env, cwd=self.net.home, stdout=log, stderr=log)
        self.net.children.append(self.child)

    def kill(self, away_s: float) -> None:
        if self.child.poll() is None:
            self.child.kill()
            self.child.wait()
            time.sleep(away_s)
            self.start()

    def freeze(self, away_s: float) -> None:
        self.child.send_signal(signal.SIGSTOP)
        time.sleep(away_s)
        self.child.send_signal(signal.SIGCONT)


def order(dice: random.Random, earlier: list[str]) -> str:
    [kind] = dice.choices([*BAD, "good"], [*BAD.values(), 1 - sum(BAD.values())])
    special = {"garbled": "no JSON", "deep": "[" * 30_000, "repeated": earlier[-1] if earlier else "no JSON"}
    return special.get(kind) or json.dumps({"kind": kind, "id": f"{dice.getrandbits(64):x}"})


def sell(net: Network, name: str, dice: random.Random, rate: float, ends: float, saved: list[Order]) -> None:
    """Opens one lot after another, and writes orders until each has closed by its time."""
    for number in itertools.takewhile(lambda _: time.monotonic() < ends, itertools.count()):
        life = f"{dice.randint(*LOT_LIFE_S)}s"
        while (made := net.run("ns", "create", f"{name} {number}", "--app", "house", "--close-at", life))[0]:
            time.sleep(0.5)
        lot, is_closed = made[1][0]["ns"], False
        while not is_closed:
            texts: list[str] = []
            for _ in range(1 + int(dice.expovariate(1 / rate))):
                texts.append(order(dice, texts))
            results = net.run("write", lot, "--lines", stdin="\n".join(texts))[1]
            saved += [Order(lot, one["seq"], text) for one, text in zip(results, texts) if one["outcome"] == "saved"]
            is_closed = any(one.get("reason") == "closed" for one in results)
            time.sleep(dice.uniform(0, 2))


def faults(net: Network, pair: Pair, services: list[Service], dice: random.Random) -> dict[str, Callable]:
    """Each is given a time, and has ended when it returns."""

    def named(start: str) -> Service:
        return dice.choice([one for one in services if one.name.startswith(start)])

    def kill_nodes(count: int, away_s: float) -> None:
        nodes = dice.sample(running(net), count)
        for node in nodes:
            node.stop(signal.SIGKILL)
        time.sleep(away_s)
        for node in nodes:
            node.start()

    def withhold_right(away_s: float) -> None:
        pair.sql(f"revoke insert on orders from books; select pg_sleep({away_s}); grant insert on orders to books")

    return {
        "a worker is killed": lambda away_s: named("pipe").kill(away_s),
        "a worker is frozen": lambda away_s: named("pipe").freeze(away_s),
        "a clerk is killed": lambda away_s: named("clerk").kill(away_s),
        "the proxy is killed": lambda away_s: named("proxy").kill(away_s),
        "a node is killed": lambda away_s: kill_nodes(1, away_s),
        "a majority is killed": lambda away_s: kill_nodes(2, away_s),
        "the database restarts": lambda away_s: pair.restart(signal.SIGINT, away_s),
        "the database crashes": lambda away_s: pair.restart(signal.SIGQUIT, away_s),
        "the database fails over": pair.fail_over,
        "a trigger lacks its right": withhold_right,
        "a trigger's table is locked": lambda away_s: pair.sql(f"begin; lock orders; select pg_sleep({away_s}); end"),
        "the table is locked": lambda away_s: pair.sql(f"begin; lock keelway_entries; select pg_sleep({away_s}); end"),
    }


def strike(kinds: dict[str, Callable], dice: random.Random, ends: float, struck: Counter[str]) -> None:
    """Runs the faults in shuffled rounds, of which the first is whole."""
    while time.monotonic() < ends:
        for name in dice.sample([*kinds], len(kinds)):
            if time.monotonic() < ends or not struck[name]:
                print(f"{ends - time.monotonic():4.0f} s to go: {name}", flush=True)
                kinds[name](dice.uniform(0.5, 6))
                struck[name] += 1
                time.sleep(dice.uniform(0, 8) if time.monotonic() < ends else 0)


def read_books(net: Network, pair: Pair, group: str, log: list[dict]) -> Books:
    good, bad, seen = set(), set(), set()
    for one in (Order(entry["ns"], entry["seq"], entry["data"]) for entry in log if entry["kind"] == "data"):
        (good if one.data.startswith('{"kind": "good"') and one.data not in seen else bad).add(one)
        seen.add(one.data)
    rows = [Order(*json.loads(row)) for row in pair.sql(ROWS[group])]
    letters = [Order(one["ns"], one["seq"], one.get("data")) for one in map(json.loads, payloads(net, f"dead {group}"))]
    return Books(sorted({entry["ns"] for entry in log}), good, bad, rows, letters)


def play(net: Network, pair: Pair, args: argparse.Namespace) -> list[str]:
    """Returns the violations."""
    pair.sql((HERE.parents[1] / "examples/settle/schema.sql").read_text() + SCHEMA)
    net.create("first", "--app", "house", "--close-at", "1s")
    for group in ROWS:
        net.create(f"dead {group}")
    port = free_port()
    pipe = "pipe --app house --group books --follow --closes --lease 3s --dead-letter".split()
    services = [Service(net, "proxy", fieldnet.BIN, "proxy", "--port", port, "--timeout", "3s")]
    services += [Service(net, f"pipe{n}", fieldnet.BIN, *pipe, "dead books", "--to", pair.url("books")) for n in "123"]
    clerk = (sys.executable, HERE / "clerk.py", f"http://127.0.0.1:{port}", pair.url("postgres"))
    services += [Service(net, f"clerk{n}", *clerk) for n in "12"]

    ends, saved, struck, dice = time.monotonic() + args.seconds, [], Counter(), random.Random(args.seed)
    kinds = faults(net, pair, services, dice)
    # The database's faults run beside the others.
    of_database = {name: kinds.pop(name) for name in [*kinds] if "killed" not in name and "frozen" not in name}
    with ThreadPoolExecutor(OPEN_LOTS + 2) as threads:
        jobs = [(strike, some, random.Random(dice.random()), ends, struck) for some in (kinds, of_database)]
        each = args.rate / OPEN_LOTS
        jobs += [(sell, net, f"lot {n}", random.Random(dice.random()), each, ends, saved) for n in range(OPEN_LOTS)]
        for job in [threads.submit(*job) for job in jobs]:
            job.result()

    def read_log() -> list[dict]:
        return net.ok("read", "--app", "house", "--timeout", "60s")

    count, began = len({entry["ns"] for entry in read_log()}), time.monotonic()
    while not wait(lambda: min(map(int, pair.sql(CLOSES)[0].split("|"))) >= count, 20):
        if time.monotonic() > began + DRAIN_S:
            break
        # Business goes on. A bad order at the end of its lot may need a later good one to show that the table works.
        for _ in range(OPEN_LOTS):
            lot, count = net.create(f"late {count}", "--app", "house"), count + 1
            net.ok("write", lot, json.dumps({"kind": "good", "id": lot}))
            net.ok("ns", "close", lot)
    log = read_log()
    print(f"Faults: {dict(struck)}\nThe workers finished {time.monotonic() - began:.0f} s after the last order.")
    found = [f"{one.name} ended by itself: {one.log.read_text()[-300:]}" for one in services if has_ended(one.child)]
    found += [f"{node.name} ended by itself: {node.log()[-300:]}" for node in net.nodes if not node.alive()]
    for group in ROWS:
        books = read_books(net, pair, group, log)
        print(f"{group}: {len(books.good)} good orders and {len(books.bad)} bad ones, in {count} lots")
        wrong = [*judge(books)] or [f"the judge misses {plant}" for plant in missed_plants(books)]
        found += [f"{group}: {what}" for what in wrong]
    return found + [
        f"{one.lot}:{one.seq} was saved, and is not in the log" for one in {*saved} - books.good - books.bad
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=600, help="how long lots are opened and faults strike")
    parser.add_argument("--rate", type=int, default=400, help="orders a second")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    # Its ports are its own.
    if not os.environ.get("SETTLING_IS_APART"):
        apart = ["unshare", "-n", "sh", "-c", 'ip link set lo up && SETTLING_IS_APART=1 exec "$@"', "sh"]
        os.execvp("unshare", [*apart, sys.executable, *sys.argv])
    with Network() as net, Postgres() as database:
        pair = Pair(database)
        try:
            found = play(net, pair, args)
        finally:
            for at in range(2):
                pair.stop(at)
        if found:
            kept = tempfile.mkdtemp(prefix="keelway-settling-")
            for log in [*net.home.glob("*.log"), database.folder / "log"]:
                shutil.copy(log, kept)
            print(*found[:30], f"The logs are in {kept}", sep="\n")
    finish(bool(found), f"{len(found)} violations")


main()
