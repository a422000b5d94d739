"""Each entry after a consumer's start is given, or its loss is reported."""

import json
import time
from collections.abc import Callable

import pytest

from rig import ALICE, Client, Connect, Json, Network
from test_apps import LONG_LEASE_MS, batches, create_lots

EITHER = pytest.mark.parametrize("in_group", [False, True], ids=["alone", "group"])
Run = tuple[list[str], list[str]]


def job(client: Client, house: str, in_group: bool = True) -> Callable[[], Run]:
    """Each call goes on from the last, and gives the entries and the namespaces that failed."""
    places: list[str] = []

    def run() -> Run:
        if in_group:
            client.call("join", house, group="g", lease_ms=LONG_LEASE_MS)
        else:
            places.append(client.call("read_app", house, resume="\n".join(places))["cursor"])
        taken = batches(client)
        places.extend(taken["cursors"])
        return taken["entries"], sorted(taken["failed"])

    return run


def bid(client: Client, lot: str) -> str:
    return f"{lot}:{client.write(lot, b'bid')['seq']}"


def trim(network: Network, ns: str) -> int:
    """Keeps only the trim's own entry, and returns its number."""
    [written] = network.cli("write", ns, "dropped")
    below = written["seq"] + 1
    network.cli("ns", "trim", ns, "--below", f"{below}@{written.get('era', 0)}")
    return int(below)


@EITHER
def test_only_a_trim_from_before_the_start_is_passed_over(
    network: Network, connect: Connect, in_group: bool
) -> None:
    [old], client = create_lots(network, "old"), connect()
    run, kept = job(client, client.create("house"), in_group), trim(network, old)
    assert run() == ([f"{old}:{kept}"], [])
    trimmed, whole = create_lots(network, "trimmed", "whole")
    trim(network, trimmed)
    assert run() == ([f"{whole}:1"], [trimmed])


@EITHER
def test_a_first_run_passes_over_older_entries_that_are_dropped_as_it_starts(
    network: Network, connect: Connect, in_group: bool
) -> None:
    [older, newer], client = create_lots(network, "older", "newer"), connect()
    house = client.create("house")
    client.call("grant", house, keys=[ALICE.public], roles=["reader"])
    if in_group:
        client.call("join", house, ALICE, group="g", lease_ms=LONG_LEASE_MS, follow=True)
    else:
        client.call("read_app", house, ALICE, follow=True)
    network.cli("ns", "trim", older, "--below", "2")
    trim(network, newer)
    for lot in newer, older:
        client.call("grant", lot, keys=[ALICE.public], roles=["reader"])
    taken = batches(client, 2)
    assert taken["entries"] == [f"{older}:2", f"{older}:3"]
    while newer not in taken["failed"]:
        owed, taken = bid(client, older), batches(client, 1)
        assert taken["entries"] == [owed]


def test_a_trim_past_a_first_batch_that_failed_is_reported(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    client.call("join", house, group="g", lease_ms=LONG_LEASE_MS)
    assert batches(client, 1)["entries"] == [f"{lot}:1"]
    client.send(op="leave")
    run, kept = job(client, house), trim(network, lot)
    assert run() == ([], [lot])
    assert client.call("lag", house, group="g") == {"lag": kept, "failed": [lot]}
    for wrong in f"{lot}:{kept - 2}", f"{lot}:{kept + 1}", f"{client.create('unlisted')}:1":
        assert client.call("seek", house, group="g", places=[wrong]) == {"error": "refused"}
    assert client.call("seek", house, group="g", places=[f"{lot}:{kept - 1}"]) == {}
    assert run() == ([f"{lot}:{kept}"], [])


def test_the_lag_counts_nothing_that_was_trimmed_before_the_start(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house, kept = client.create("house"), trim(network, lot)
    client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=[])
    assert client.call("lag", house, group="g") == {"lag": 1}
    assert batches(client)["entries"] == [f"{lot}:{kept}"]


def test_a_seek_is_refused_if_the_workers_keep_the_places(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=[])
    batches(client)
    assert client.call("seek", house, group="g", places=[f"{lot}:0"]) == {"error": "refused"}
    assert client.call("lag", house, group="g") == {"lag": 0}


def test_next_is_fixed_when_the_call_returns(network: Network, connect: Connect) -> None:
    [*_, public, private], client = create_lots(network, *range(100)), connect()
    house = client.create("house")
    for ns in house, public:
        network.cli("ns", "set", ns, "--public")
    client.call("read_app", house, ALICE, start="next", follow=True)
    owed = [bid(client, public), bid(client, private), f"{private}:3"]
    network.cli("ns", "set", private, "--public")
    assert batches(client, 3)["entries"] == sorted(owed)


def test_the_cursor_of_an_app_with_no_lot_keeps_its_start(network: Network, connect: Connect) -> None:
    client = connect()
    house = client.create("house")
    cursor = client.call("read_app", house, start="next")["cursor"]
    [lot] = create_lots(network, 1)
    client.call("read_app", house, start="next", resume=cursor)
    assert batches(client)["entries"] == [f"{lot}:1"]


@EITHER
def test_a_trim_of_the_catalog_hides_no_lot(network: Network, connect: Connect, in_group: bool) -> None:
    client = connect()
    house = client.create("house")
    run = job(client, house, in_group)
    assert run() == ([], [])
    [lot] = create_lots(network, "seen")
    assert run() == ([f"{lot}:1"], [])
    network.cli("ns", "trim", house, "--below", "3")
    assert ([bid(client, lot)], []) == run()
    create_lots(network, "unseen")
    kept = trim(network, house)
    for _ in range(2):
        assert ([bid(client, lot)], [house]) == run()
    if in_group:
        assert client.call("lag", house, group="g") == {"lag": 0, "failed": [house]}
        client.call("seek", house, group="g", places=[f"{house}:{kept - 1}"])
        assert run() == ([], [])


@EITHER
def test_a_catalog_that_comes_to_list_itself_is_read_whole(connect: Connect, in_group: bool) -> None:
    client = connect()
    house = client.create("house")
    run = job(client, house, in_group)
    assert run() == ([], [])
    client.write(house, json.dumps({"ns": house}).encode())
    assert run() == ([f"{house}:1", f"{house}:2"], [])
    assert run() == ([], [])


def test_a_recovery_of_the_catalog_hides_no_loss(network: Network, connect: Connect) -> None:
    [old], client = create_lots(network, "old"), connect()
    house = client.create("house")
    backup, lost = network.back_up(house, old), create_lots(network, *range(3))
    run = job(client, house, in_group=False)
    assert len(run()[0]) == 4
    network.recover(backup)
    network.cli("ns", "resume", house, "--app")
    [new] = create_lots(network, "new")
    trim(network, new)
    assert run() == ([f"{old}:2"], sorted([*lost, new]))


def test_a_group_that_is_recovered_with_its_lot_waits_for_a_seek(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    run = job(client, house)
    run()
    group = network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    backup = network.back_up(house, lot, group)
    assert ([bid(client, lot), bid(client, lot)], []) == run()
    [again] = create_lots(network, "again")
    assert run() == ([f"{again}:1"], [])
    network.recover(backup)
    network.cli("ns", "resume", house, "--app")
    network.cli("ns", "resume", group)
    assert client.call("lag", house, group="g") == {"lag": 1, "failed": [lot]}
    assert create_lots(network, "again") == [again]
    assert run() == ([], sorted([lot, again]))
    # A plain number is one of era 0, whose entry 2 was lost.
    owed = bid(client, lot)
    assert client.call("seek", house, group="g", places=[f"{lot}:2"]) == {"error": "refused"}
    assert client.call("seek", house, group="g", places=[f"{lot}:2@1"]) == {}
    [new] = create_lots(network, "new")
    assert run() == (sorted([owed, f"{new}:1", f"{new}:2"]), [again])
    assert client.call("seek", house, group="g", places=[f"{again}:0"]) == {}
    assert run() == ([f"{again}:1", f"{again}:2"], [])


def test_places_that_0_5_0_stored_go_on(network: Network, connect: Connect) -> None:
    [lot, aged, later], client = create_lots(network, 1, 2, 3), connect()
    house = client.create("house")
    client.call("open", lot)
    place, group = client.take(lot)["cursor"], client.create(f"group/app/{house}/g")
    records: list[Json] = [
        {"op": "claim", "worker": "w1", "lease_ms": LONG_LEASE_MS, "shares": list(range(64))},
        {"op": "save", "worker": "w1", "fence": 2, "places": [place], "done": True},
        {"op": "leave", "worker": "w1"},
        {"op": "snapshot", "at": 4, "part": 0, "parts": 1, "workers": {}, "done_at": [3] * 64, "era": 0},
    ]
    records[-1]["places"] = [place]
    for record in records:
        client.write(group, json.dumps(record).encode())
    network.cli("ns", "trim", group, "--below", "5")
    # The first was empty when 0.5.0 ran, and so has no place. The second was added since.
    age_out(network, aged)
    trim(network, later)
    owed = [bid(client, lot)]
    assert job(client, house)() == (owed, [later])
    client.call("read_app", house, start="next", resume=place)
    taken = batches(client)
    assert (taken["entries"], taken["failed"]) == (owed, [later])


def age_out(network: Network, ns: str) -> None:
    network.cli("ns", "set", ns, "--max-age", "1s")
    while network.cli("read", ns):
        time.sleep(0.1)


@EITHER
def test_places_of_another_app_are_left_alone(network: Network, connect: Connect, in_group: bool) -> None:
    [lot], client = create_lots(network, 1), connect()
    house, shop, order = (client.create(name) for name in ("house", "shop", "order"))
    places = [f"{house}:2:listed", f"{lot}:0", f"{shop}:1:listed", f"{order}:0"]
    # A worker of 0.5.0 copied all that it was given.
    client.write(
        client.create(f"group/app/{house}/g"), json.dumps({"op": "seek", "places": places[3:]}).encode()
    )
    network.cli("ns", "trim", house, "--below", "2")
    for _ in range(2):
        if in_group:
            client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=places)
        else:
            client.call("read_app", house, resume="\n".join(places))
        assert batches(client)["entries"] == [f"{lot}:1"]


@pytest.mark.parametrize("has_gaps", [False, True])
def test_another_apps_places_do_not_make_a_first_run_owe_more(
    network: Network, connect: Connect, has_gaps: bool
) -> None:
    [lot], client = create_lots(network, 1), connect()
    network.cli("ns", "create", "order", "--app", "shop")
    house, shop, kept = client.create("house"), client.create("shop"), trim(network, lot)
    if has_gaps:
        network.cli("ns", "trim", house, "--below", "2")
    client.call("read_app", shop)
    client.call("read_app", house, resume="\n".join(batches(client)["cursors"]))
    taken = batches(client)
    assert (taken["entries"], taken["failed"]) == ([f"{lot}:{kept}"], [])


def test_a_start_past_a_lots_end_is_not_taken_for_another_apps_mark(
    network: Network, connect: Connect
) -> None:
    [busy, quiet], client = create_lots(network, "busy", "quiet"), connect()
    house = client.create("house")
    client.call("read_app", house)
    places = [*batches(client)["cursors"], f"{quiet}:2:ahead"]
    network.cli("ns", "trim", house, "--below", "4")
    owed = [bid(client, busy)]
    for reached in [], [], [f"{quiet}:3"]:
        client.call("read_app", house, resume="\n".join(places))
        taken = batches(client)
        assert (taken["entries"], taken["failed"]) == (sorted(owed + reached), [])
        bid(client, quiet)


def test_the_group_knows_the_lots_and_the_mark_that_a_table_lacks(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    for _ in range(2):
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=[f"{house}:1"])
        taken = batches(client)
        assert (taken["entries"], taken["failed"]) == ([f"{lot}:1"], [])
        network.cli("ns", "trim", house, "--below", "3")
    row = f"{house}:{trim(network, house) - 1}"
    for _ in range(2):
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=[row])
        assert batches(client)["failed"] == []
        network.cli("ns", "trim", house, "--below", str(network.cli("ns", "show", house)[0]["last_seq"] + 1))
