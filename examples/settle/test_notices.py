"""Notices as rows of `keelway_notices`: their order among the entries, and their eras."""

import shutil
import subprocess

import pytest

from rig import House, open_house, until
from test_database import PIPE

ARRIVALS = """
    create table arrivals (number serial, ns text, kind text);
    create function arrive() returns trigger language plpgsql as $$ begin
        insert into arrivals (ns, kind) values (new.ns, new.kind);
        return null;
    end $$;
    create trigger arrive after insert on keelway_entries for each row execute function arrive();
    create trigger arrive after insert on keelway_notices for each row execute function arrive()"""

NOTICES_OF_0_6 = """
    create table keelway_notices (
        grp text collate "C", ns text collate "C", kind text, seq bigint, first bigint, time timestamptz,
        primary key (grp, ns, kind, seq))"""


def work(house: House) -> None:
    house.cli(*PIPE, house.database, "--closes", "--skip-trimmed")


def test_triggers_see_a_loss_and_then_the_entries_and_then_the_close() -> None:
    with open_house() as house:
        lots = house.create(range(10))
        work(house)
        house.db.execute(ARRIVALS)
        house.bid(lots * 3)
        for lot in lots:
            house.cli("ns", "trim", lot, "--below", "3")
            house.cli("ns", "close", lot)
        work(house)
        for lot in lots:
            kinds = house.db.execute("select kind from arrivals where ns = %s order by number", [lot])
            assert [kind for (kind,) in kinds] == ["missed", "data", "data", "trim", "close", "closed"]


@pytest.mark.parametrize("is_older", [False, True], ids=["a new table", "a table of 0.6.0"])
def test_a_close_with_the_same_number_is_told_again_in_a_later_era(is_older: bool) -> None:
    with open_house() as house:
        if is_older:
            house.db.execute(NOTICES_OF_0_6)
        [lot] = house.create(range(1))
        work(house)
        # It stands for the close of a lot whose entries 2 and 3 the recovery is about to lose.
        told = "insert into keelway_notices (grp, ns, kind, seq) values (%s, %s, 'closed', 3)"
        house.db.execute(told, [group := house.lag()["group"], lot])
        backup, plan = str(house.home / "backup"), str(house.home / "plan")
        namespaces = house.network, "house", lot, group
        saved = sum(house.cli("ns", "show", ns)[0]["last_seq"] for ns in namespaces)
        config = str(house.home / "dev/node1/node.toml")

        def back_up() -> int:
            house.cli("node", "backup", backup, "--config", config, "--replace")
            return int(house.cli("verify", backup)[0]["entries"])

        until(lambda: back_up() >= saved)
        house.cli("dev", "stop")
        for node in house.nodes:
            house.cli("dev", "start", node["name"], "--new-disk")
        shutil.copy(house.home / "dev/keys/steward.key", house.home / "keys")
        # A plan waits for its whole time-out on a network that is down.
        subprocess.check_output([*house.command("recover", "plan", backup, "--out", plan)[:-1], "10s"])
        house.cli("sign", plan, "--key", "steward")
        house.cli("recover", "apply", plan)
        for ns in namespaces[1:]:
            house.cli("ns", "resume", ns)
        house.cli("ns", "close", lot)
        house.db.execute("update keelway_places set cursor = %s where ns = %s", [f"{lot}:1@1", lot])
        work(house)
        assert list(house.db.execute("select seq, era from keelway_notices order by era")) == [(3, 0), (3, 1)]
