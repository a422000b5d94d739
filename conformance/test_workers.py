"""When a worker waits, and when it ends."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from threading import Timer

from rig import ALICE, Connect, Network
from test_apps import LONG_LEASE_MS, batches, command, create_lots

TIMEOUT_MS = 2000


@contextmanager
def outage(network: Network) -> Iterator[None]:
    """It lasts for several time-outs. The client's own node stays up, and keeps what it is sent."""
    network.freeze(*network.urls[2:])
    timer = Timer(3 * TIMEOUT_MS / 1000, network.thaw)
    timer.start()
    try:
        yield
    finally:
        timer.join()


def test_a_following_worker_joins_and_commits_once_through_outages(
    network: Network, connect: Connect
) -> None:
    [lot], writer, client = create_lots(network, 1), connect(), connect(timeout_ms=TIMEOUT_MS)
    house = writer.create("house")
    with outage(network):
        assert client.call("join", house, group="g", lease_ms=3_600_000, follow=True) == {}
    [place] = batches(client, 1)["cursors"]
    writer.write(lot, b"bid")
    with outage(network):
        assert batches(client, 1)["entries"] == [f"{lot}:2"]
    group = network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    assert sum(place.encode() in record for record in network.payloads(group)) == 1


def test_a_following_worker_stops_while_no_node_answers(network: Network, connect: Connect) -> None:
    create_lots(network, 1)
    house, client = connect().create("house"), connect(timeout_ms=TIMEOUT_MS)
    client.call("join", house, group="g", lease_ms=3000, follow=True)
    batches(client, 1)
    network.kill(*network.urls)
    time.sleep(1.5)  # A renewal is then on its way.
    assert client.send(op="leave") == {}


def test_a_worker_that_came_first_also_reads_what_a_later_one_waits_for(
    network: Network, connect: Connect
) -> None:
    create_lots(network, "old")
    client = connect()
    house, pipe = client.create("house"), ("pipe", "--app", "house", "--group", "g")
    client.call("join", house, group="g", lease_ms=LONG_LEASE_MS)
    batches(client, 1)
    lots = create_lots(network, *range(30))
    later = command(network, *pipe, "--lease", "10m", "--exec", "cat")
    with subprocess.Popen(later, stdout=subprocess.PIPE) as other:
        try:
            while len(network.cli(*pipe, "--lag")[0]["workers"]) < 2:
                time.sleep(0.1)
            given = batches(client)["entries"]
            given += [f"{line['ns']}:1" for line in map(json.loads, other.communicate()[0].splitlines())]
        finally:
            other.kill()
    assert sorted(given) == sorted(f"{lot}:1" for lot in lots)


def test_a_worker_with_another_key_trims_the_log_once_it_is_an_admin(
    network: Network, connect: Connect
) -> None:
    client = connect()
    house = client.create("house")
    group = client.create(f"group/app/{house}/g")
    for ns in house, group:
        client.call("grant", ns, keys=[ALICE.public], roles=["reader", "writer"])
    junk = max(client.write(group, bytes(600_000))["seq"] for _ in range(2))

    def work() -> None:
        client.call("join", house, ALICE, group=group, lease_ms=LONG_LEASE_MS)
        batches(client)

    work()
    assert not any(b"snapshot" in record for record in network.payloads(group))
    client.call("grant", group, keys=[ALICE.public], roles=["admin"])
    work()
    assert network.cli("ns", "policy", group)[0]["first_seq"] > junk
