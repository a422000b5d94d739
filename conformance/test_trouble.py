"""Workers get past bad entries and trims, begin with the next entries, and learn of closes."""

import base64
import json
import time
from collections.abc import Sequence
from typing import Any

import pytest

from rig import ALICE, OWNER, Client, Connect, Json, Network
from test_apps import LONG_LEASE_MS, create_lots

BAD = "bad"


def work(client: Client, house: str, reject: str = BAD, count: int = 1_000_000, **options: Any) -> Json:
    """Joins, takes so many entries and notices, and leaves what each namespace gave in its order."""
    assert client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, **options) == {}
    return take(client, count, reject)


def take(client: Client, count: int, reject: str = BAD) -> Json:
    taken = client.send(op="batches", count=count, reject=reject)
    return taken | {"entries": sorted(taken["entries"], key=lambda place: place[:64])}


def fill(client: Client, ns: str, payloads: list[bytes]) -> None:
    client.call("append", ns, data=payloads)
    assert None not in client.flush()


def places(**numbers: Sequence[int]) -> list[str]:
    return [f"{ns}:{seq}" for ns in sorted(numbers) for seq in numbers[ns]]


def letters(network: Network, ns: str) -> list[Json]:
    return [json.loads(payload) for payload in network.payloads(ns)]


def test_a_bad_entry_holds_up_only_its_own_namespace(network: Network, connect: Connect) -> None:
    client = connect()
    *good, stuck = create_lots(network, *range(6))
    house = client.create("house")
    for lot in good:
        fill(client, lot, [b"bid"] * 9)
    fill(client, stuck, [b"bid"] * 20 + [b"bad"] + [b"bid"] * 20)
    taken = work(client, house)
    assert taken["entries"] == places(**dict.fromkeys(good, range(1, 11)), **{stuck: range(1, 22)})
    assert taken["held"] == [f"{stuck}:22"]

    # A follow keeps trying it, so a worker that has been mended needs no seek.
    client.write(good[0], b"later")
    assert work(client, house, count=1, follow=True)["entries"] == [f"{good[0]}:11"]
    assert take(client, 21, reject="other")["entries"] == places(**{stuck: range(22, 43)})


@pytest.mark.parametrize("own", [{}, {"places": []}], ids=["in the group", "own places"])
def test_bad_entries_become_dead_letters_in_order(network: Network, connect: Connect, own: Json) -> None:
    client = connect()
    one, other = create_lots(network, *range(2))
    house, dead = client.create("house"), client.create("dead")
    bad = [b'bad "caf\xc3\xa9"', b"bad \xff", b"bad" + bytes((1 << 20) - 3)]
    fill(client, one, [b"bid", bad[0], bad[1], *[b"bid"] * 30, bad[2]])
    fill(client, other, [b"bid"] * 30)
    taken = work(client, house, dead_letter=dead, tries=2, **own)
    assert taken["entries"] == places(**{one: [1, 2, *range(5, 35)], other: range(1, 32)})
    notices = [{"kind": "dead_letter", "ns": one, "seq": seq, "error": "it is bad"} for seq in (3, 4, 35)]
    assert (taken["notices"], taken["held"]) == (notices, [])

    log, group = network.log(one), network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    text, *others = written = letters(network, dead)
    assert text == log[2] | {"data": bad[0].decode(), "ns": one, "group": group, "error": "it is bad"}
    assert [(part["seq"], part.get("part"), part.get("parts")) for part in others] == [
        (4, None, None),
        (35, 1, 2),
        (35, 2, 2),
    ]
    assert b"".join(base64.b64decode(part["data_b64"]) for part in others) == bad[1] + bad[2]

    # A worker that meets them again, in any language, writes no second letter.
    assert len(work(client, house, dead_letter=dead, **own)["notices"]) == (3 if own else 0)
    if not own:
        network.cli("pipe", "--app", house, "--group", "g", "--seek", f"{one}:0")
        # A namespace's ID may spell "bad" too.
        command = """! grep -qE '"data":"bad|"data_b64":"YmFk'"""
        network.cli("pipe", "--app", house, "--group", "g", "--dead-letter", dead, "--exec", command)
    assert letters(network, dead) == written


@pytest.mark.parametrize("may_read", [True, False])
def test_a_replayed_entry_gets_a_new_letter_once_its_last_is_trimmed(
    network: Network, any_client: Connect, connect: Connect, may_read: bool
) -> None:
    client = connect()
    [lot], house = create_lots(network, 1), client.create("house")
    dead = client.send(op="create", seed=ALICE.seed, name="dead")["ns"]
    client.call("grant", dead, ALICE, keys=[OWNER.public], roles=["reader", "writer"][not may_read :])
    fill(client, lot, [b"bad"])
    for worker in client, client, any_client(language="rust"):
        assert worker.call("seek", house, group="g", places=[f"{lot}:1"]) == {}
        assert len(work(worker, house, dead_letter=dead, tries=1)["notices"]) == 1
        [letter] = [one for one in client.read(dead, ALICE, start="last") if isinstance(one, dict)]
        assert json.loads(bytes.fromhex(letter["data"]))["seq"] == 2
        client.call("at", dead, ALICE, what="trim", keys=[], point=letter["seq"] + 1, era=None)


def test_letters_that_take_several_tries_are_written_once_by_a_key_that_cannot_read(
    network: Network, connect: Connect
) -> None:
    client = connect()
    [lot], house = create_lots(network, 1), client.create("house")
    dead = client.send(op="create", seed=ALICE.seed, name="dead")["ns"]
    client.call("grant", dead, ALICE, keys=[OWNER.public], roles=["writer"])
    client.call("set", dead, ALICE, settings={"max_payload": 1000})
    network.cli("ns", "set", lot, "--batches")
    client.call("batch", lot, data=[b"bad", b"bad", b"bad" * 1000])
    for _ in range(2):
        assert work(client, house, dead_letter=dead, tries=1)["held"] == [f"{lot}:3"]
    client.call("set", dead, ALICE, settings={"max_payload": 9000})
    assert work(client, house, dead_letter=dead, tries=1)["held"] == []
    log = [one for one in client.read(dead, ALICE) if isinstance(one, dict) and one["kind"] == "data"]
    assert [json.loads(bytes.fromhex(one["data"]))["seq"] for one in log] == [3, 4, 5]


@pytest.mark.parametrize("is_lost", [True, False], ids=["lost", "kept"])
@pytest.mark.parametrize("replays", [True, False], ids=["replayed", "accepted"])
def test_a_letter_that_a_recovery_has_lost_holds_its_namespace(
    network: Network, connect: Connect, is_lost: bool, replays: bool
) -> None:
    client = connect()
    [lot], house, dead = create_lots(network, 1), client.create("house"), client.create("dead")
    fill(client, lot, [b"bad", b"bid"])
    client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=[])
    client.send(op="leave")
    group = network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    early = network.back_up(lot, house, dead, group)
    stored: dict[str, str] = {}

    def run(worker: Client) -> Json:
        taken = work(worker, house, dead_letter=dead, tries=1, places=[*stored.values()])
        stored.update({cursor[:64]: cursor for cursor in taken["cursors"]})
        return taken

    assert len(run(client)["notices"]) == 1
    network.recover(early if is_lost else network.back_up(lot, house, dead, group))
    for ns in house, lot, dead, group:
        network.cli("ns", "resume", ns)
    client = connect()
    for _ in range(2):
        assert run(client)["held"] == [f"{lot}:3"] * is_lost
    stored[lot] = f"{lot}:{1 if replays else 3}@1"
    client.write(lot, b"later")
    for _ in range(2):
        assert run(client)["held"] == []
    assert [letter["seq"] for letter in letters(network, dead)] == [2] * (replays or not is_lost)


def test_an_entry_that_was_given_up_reaches_no_later_sink_until_a_seek(
    network: Network, any_client: Connect, connect: Connect
) -> None:
    client = connect()
    [lot], house, dead = create_lots(network, 1), client.create("house"), client.create("dead")
    fill(client, lot, [b"bad", b"bid"])
    # To the group, a letter that is refused looks like one whose worker died before the commit.
    client.call("set", dead, settings={"max_payload": 1})
    assert work(client, house, dead_letter=dead)["held"] == [f"{lot}:2"]
    for mended in client, any_client(language="rust"):
        taken = work(mended, house, reject="other", dead_letter=dead)
        assert (taken["entries"], taken["held"]) == ([], [f"{lot}:2"])
    client.call("set", dead, settings={"max_payload": 9000})
    taken = work(client, house, reject="other", dead_letter=dead)
    assert (taken["entries"], [one["seq"] for one in taken["notices"]]) == ([f"{lot}:3"], [2])
    assert [letter["error"] for letter in letters(network, dead)] == ["it is bad"]

    client.call("set", dead, settings={"max_payload": 1})
    fill(client, lot, [b"bad"])
    assert work(client, house, dead_letter=dead)["held"] == [f"{lot}:4"]
    assert client.call("seek", house, group="g", places=[f"{lot}:3"]) == {}
    assert work(client, house, reject="other", dead_letter=dead)["entries"] == [f"{lot}:4"]


def test_nothing_is_skipped_without_its_letter(network: Network, connect: Connect) -> None:
    client = connect()
    [lot], house, dead = create_lots(network, 1), client.create("house"), client.create("dead")
    fill(client, lot, [b"bad", b"bid"])
    client.call("close", dead)
    taken = work(client, house, dead_letter=dead)
    assert (taken["entries"], taken["held"]) == ([f"{lot}:1"], [f"{lot}:2"])
    network.cli("ns", "trim", lot, "--below", "3")
    taken = work(client, house, dead_letter=dead, skip_trimmed=True)
    assert (taken["entries"], taken["held"]) == ([], [f"{lot}:2"])


def test_a_group_goes_on_past_a_trim_and_is_told_what_it_missed(network: Network, connect: Connect) -> None:
    client = connect()
    [lot], house, dead = create_lots(network, 1), client.create("house"), client.create("dead")
    work(client, house)
    fill(client, lot, [b"bid"] * 5)
    network.cli("ns", "trim", lot, "--below", "5")
    _hidden, listed = create_lots(network, "hidden") + create_lots(network, "listed")
    floor = network.log(house)[-1]["seq"]
    network.cli("ns", "trim", house, "--below", str(floor))
    assert sorted(work(client, house)["failed"]) == sorted([lot, house])

    taken = work(client, house, skip_trimmed=True, dead_letter=dead)
    missed = [
        {"kind": "missed", "ns": lot, "first": 2, "seq": 4},
        {"kind": "missed", "ns": house, "first": floor - 1, "seq": floor - 1},
    ]
    assert (taken["entries"], taken["failed"]) == (places(**{lot: range(5, 8)}), [])
    for told in taken["notices"], letters(network, dead):
        assert len(told) == 2
        assert all(any(one.items() >= loss.items() for one in told) for loss in missed)
    client.write(listed, b"bid")
    taken = work(client, house)
    assert (taken["entries"], taken["failed"]) == ([f"{listed}:2"], [])


@pytest.mark.parametrize("own", [{}, {"places": []}], ids=["in the group", "own places"])
def test_a_group_begins_with_the_next_entries(network: Network, connect: Connect, own: Json) -> None:
    client = connect()
    old, sold = create_lots(network, *range(2))
    house = client.create("house")
    client.write(old, b"bid")
    client.call("close", sold)
    taken = work(client, house, start="next", closes=True, **own)
    assert (taken["entries"], taken["notices"]) == ([], [])
    client.write(old, b"later")
    client.call("close", old)
    [new] = create_lots(network, "new")
    taken = work(client, house, start="next", closes=True, **own)
    assert taken["entries"] == places(**{old: [3, 4], new: [1]})
    assert [(notice["ns"], notice["seq"]) for notice in taken["notices"]] == [(old, 4)]


def test_a_close_is_told_once_after_the_last_bid(network: Network, connect: Connect) -> None:
    client, writer = connect(), connect()
    timed, ended, still_open = create_lots(network, *range(3))
    house = client.create("house")
    work(client, house, count=3, follow=True, closes=True)
    writer.call("set", timed, settings={"close_at": round(time.time() * 1000) + 5000, "extend_ms": 6000})
    last = writer.write(timed, b"bid")["seq"]
    taken = take(client, 3)
    assert taken["entries"] == places(**{timed: [2, 3]})
    closes_at = network.log(timed)[-1]["time"] + 6000
    assert taken["notices"] == [{"kind": "closed", "ns": timed, "seq": last, "time": closes_at}]
    writer.write(still_open, b"bid")
    assert take(client, 1)["entries"] == [f"{still_open}:2"]
    client.send(op="leave")

    # A close that is rejected comes again, and one that is committed does not.
    writer.call("close", ended)
    writer.call("grant", timed, keys=[ALICE.public])
    assert work(client, house, reject="closed", closes=True)["held"] == [f"{ended}:2"]
    assert [notice["ns"] for notice in work(client, house, closes=True)["notices"]] == [ended]
    assert work(client, house, closes=True)["notices"] == []


@pytest.mark.parametrize("own", [{}, {"places": []}], ids=["in the group", "own places"])
def test_runs_that_end_are_told_a_soft_close_whose_last_bid_has_aged_out(
    network: Network, connect: Connect, own: Json
) -> None:
    client = connect()
    [lot], house = create_lots(network, 1), client.create("house")
    closing = {"close_at": round(time.time() * 1000) + 5000, "extend_ms": 6000}
    client.call("set", lot, settings=closing | {"max_age_ms": 1000})
    last = client.write(lot, b"bid")["seq"]
    while network.payloads(lot):
        time.sleep(0.2)
    cursors = work(client, house, skip_trimmed=True, **own)["cursors"]
    own = own and {"places": cursors}
    while not (notices := work(client, house, closes=True, **own)["notices"]):
        time.sleep(0.5)
    assert [(one["kind"], one["seq"], one.get("time")) for one in notices] == [("closed", last, None)]
    assert client.write(lot, b"late")["outcome"] == "refused"


def test_a_level_namespace_waits_for_no_backlog(network: Network, connect: Connect) -> None:
    client, backlog = connect(), 3000
    quiet, *busy = create_lots(network, *range(25))
    house = client.create("house")
    for lot in busy:
        fill(client, lot, [bytes(400)] * backlog)
    work(client, house, count=1, follow=True)
    urgent, ahead = f"{quiet}:{client.write(quiet, b'urgent')['seq']}", 0
    while urgent not in (entries := take(client, 1)["entries"]):
        ahead += len(entries)
        time.sleep(0.5)
    assert ahead < len(busy) * backlog / 2
