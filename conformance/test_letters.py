"""Dead letters do not spin a worker, stop good entries or breed, and an entry that kills workers gets one."""

import json
import time

import pytest

from rig import Connect, Json, Network
from test_apps import create_lots
from test_trouble import fill, letters, places, take, work


@pytest.mark.parametrize("own", [{}, {"places": []}], ids=["in the group", "own places"])
def test_a_worker_gets_past_a_letters_notice_that_it_keeps_rejecting(
    network: Network, connect: Connect, own: Json
) -> None:
    client = connect()
    [lot], house, dead = create_lots(network, 1), client.create("house"), client.create("dead")
    # The word matches both that payload and the kind of its notice.
    fill(client, lot, [b"dead_letter", b"bid"])
    taken = work(client, house, reject="dead_letter", dead_letter=dead, **own)
    assert (taken["entries"], taken["notices"], taken["held"]) == (places(**{lot: [1, 3]}), [], [])
    assert [letter["seq"] for letter in letters(network, dead)] == [2]


def test_a_worker_starts_while_its_dead_letter_namespace_is_down(network: Network, connect: Connect) -> None:
    [lot], dead = create_lots(network, 1), network.cli("ns", "create", "dead", "--own-committee")[0]["ns"]
    network.cli("ns", "set", dead, "--members", "3")
    while len(members := network.cli("ns", "show", dead)[0]["members"]) != 3:
        time.sleep(0.1)
    # The committees of five outlast that.
    killed = [node["url"] for node in network.nodes() if node["name"] in members[:2]]
    network.kill(*killed)
    client = connect([url for url in network.urls if url not in killed])
    assert work(client, client.create("house"), dead_letter=dead)["entries"] == [f"{lot}:1"]


def test_groups_that_read_each_others_letters_quote_them_once(network: Network, connect: Connect) -> None:
    client = connect()
    [lot, quoting], house, dead = create_lots(network, 1, 2), client.create("house"), client.create("dead")
    fill(client, lot, [b"{ bad"])
    work(client, house, reject="{", dead_letter=dead)
    # This group reads those letters, and writes its own into the app.
    other = "pipe", dead, "--group", "other", "--dead-letter", quoting, "--exec", '! grep -q \'"data":"{\''
    network.cli(*other)
    [quote] = letters(network, quoting)
    assert json.loads(quote["data"]) == letters(network, dead)[0]
    taken = work(client, house, reject="{", dead_letter=dead)
    assert ([(one["ns"], one["seq"]) for one in taken["notices"]], taken["held"]) == ([(quoting, 2)], [])
    assert len(letters(network, dead)) == 1

    # A bidder's copy of such a payload gets its letter, which the other group then does not quote.
    fill(client, lot, network.payloads(quoting))
    work(client, house, reject="{", dead_letter=dead)
    network.cli(*other)
    assert ([one["ns"] for one in letters(network, dead)], letters(network, quoting)) == ([lot, lot], [quote])


def test_an_entry_that_kills_each_worker_becomes_a_letter(network: Network, connect: Connect) -> None:
    writer = connect()
    [lot, other], house, dead = create_lots(network, 1, 2), writer.create("house"), writer.create("dead")
    fill(writer, lot, [b"bid"] * 600)
    fill(writer, other, [b"bid"] * 600)
    killer, handled, deaths = f"{lot}:400", set(), 0
    while True:
        worker = connect()
        worker.call("join", house, group="g", lease_ms=2000, dead_letter=dead)
        while (taken := take(worker, 1))["entries"] + taken["notices"] and killer not in taken["entries"]:
            handled.update(taken["entries"])
        if killer not in taken["entries"]:
            break
        worker.stop()
        deaths += 1
        assert deaths < 20
    assert handled == set(places(**{lot: range(1, 602), other: range(1, 602)})) - {killer}
    [letter] = letters(network, dead)
    assert (letter["ns"], letter["seq"], "workers died" in letter["error"]) == (lot, 400, True)
    assert deaths >= 4


def test_workers_that_are_killed_while_their_sink_takes_nothing_make_no_letter(
    network: Network, connect: Connect
) -> None:
    writer = connect()
    [lot], house, dead = create_lots(network, 1), writer.create("house"), writer.create("dead")
    work(writer, house, dead_letter=dead)
    fill(writer, lot, [b"bid"])
    for _ in range(6):
        worker = connect()
        worker.call("join", house, group="g", lease_ms=1000, dead_letter=dead)
        assert take(worker, 1)["entries"] == [f"{lot}:2"]
        worker.stop()
