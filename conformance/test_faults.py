"""Through every fault, each write lands once and in order, outcomes are true, and readers miss nothing."""

from collections.abc import Callable

import pytest

from gateways import Gateway
from rig import Client, Connect, Network, fate, numbered

WRITES = 500


def write_through(network: Network, client: Client, ns: str, *faults: Callable[[], object]) -> None:
    """Follows a namespace and keeps one writer's pipeline full, with each fault between two bursts."""
    client.call("open", ns, follow=True)
    client.call("append", ns, data=numbered(0, WRITES))
    for burst, fault in enumerate(faults, 1):
        fault()
        client.call("append", ns, data=numbered(burst * WRITES, (burst + 1) * WRITES))
    seqs = client.flush()

    network.thaw()
    log = network.log(ns)
    assert network.payloads(ns) == numbered(0, len(seqs))
    assert seqs == [entry["seq"] for entry in log if entry["kind"] == "data"]
    assert client.take(ns, len(log))["entries"] == log


def leader_and_others(network: Network) -> tuple[str, str, list[str]]:
    ns = network.cli("ns", "create", "room")[0]["ns"]
    leader = network.leader(ns)
    return ns, leader, [url for url in network.urls if url != leader]


def test_the_leader_and_the_gateway_are_killed(network: Network, connect: Connect) -> None:
    ns, leader, others = leader_and_others(network)
    # Freezing the leader first makes sure that writes are open when both die.
    faults = (lambda: network.freeze(leader), lambda: network.kill(leader, others[0]))
    write_through(network, connect(others), ns, *faults)


def test_a_gateway_that_leads_is_frozen(network: Network, connect: Connect) -> None:
    ns, leader, others = leader_and_others(network)
    client = connect([leader, *others])
    write_through(network, client, ns, lambda: network.freeze(leader))
    assert client.url() != leader


def test_every_node_is_killed_and_started_again(network: Network, connect: Connect) -> None:
    client = connect()

    def restart() -> None:
        for node in network.nodes():
            network.cli("dev", "start", node["name"])

    write_through(network, client, client.create(), lambda: network.kill(*network.urls), restart)


def test_the_namespace_gets_a_new_committee_and_then_other_members(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns = client.create()
    first = network.cli("ns", "show", ns)[0]

    def hand_over() -> None:
        network.cli("ns", "set", ns, "--own-committee")
        while network.cli("ns", "show", ns)[0]["committee"] == first["committee"]:
            pass

    def shrink() -> None:
        network.cli("ns", "set", ns, "--members", "3")
        while len(network.cli("ns", "show", ns)[0]["members"]) != 3:
            pass

    write_through(network, client, ns, hand_over, shrink)
    newcomer = connect()
    receipt = network.home / "receipt"
    receipt.write_bytes(bytes.fromhex(newcomer.write(ns, b"after")["receipt"]))
    assert network.cli("verify", str(receipt), "--network", network.id)[0]["seq"] == len(network.log(ns))


def test_with_no_majority_a_write_is_unknown_and_its_retry_lands_once(
    network: Network, connect: Connect
) -> None:
    ns, leader, others = leader_and_others(network)
    impatient = connect([leader], timeout_ms=2000)
    network.freeze(*others[:3])
    written = impatient.write(ns, b"bid")
    assert written["outcome"] == "unknown"
    assert impatient.read(ns) == "timeout"
    network.thaw()
    assert fate(connect(others).write(ns, b"bid", id=written["id"])) == 2
    assert network.payloads(ns) == [b"bid"]


MEDDLING: dict[str, Callable[[bytes], bytes]] = {
    "swallows answers": lambda _: b"",
    # Verdicts and pages end with their certificate's last signature.
    "damages certificates": lambda data: data[:-1] + bytes([data[-1] ^ 1]),
    "alters payloads": lambda data: data.replace(b"payload", b"PAYLOAD"),
}


@pytest.mark.parametrize("meddling", MEDDLING)
def test_a_gateway_is_left_if_it(network: Network, connect: Connect, meddling: str) -> None:
    gateway = Gateway(network.urls[0])
    client = connect([gateway.url, network.urls[1]])
    write_through(network, client, client.create(), lambda: setattr(gateway, "meddle", MEDDLING[meddling]))
    assert gateway.left.wait(30)


@pytest.mark.parametrize("meddling", ["swallows answers", "damages certificates"])
def test_a_saved_write_is_asked_after_elsewhere_if_the_gateway(
    network: Network, connect: Connect, meddling: str
) -> None:
    gateway = Gateway(network.urls[0])
    client = connect([gateway.url, network.urls[1]])
    ns = client.create()
    gateway.meddle = MEDDLING[meddling]
    assert fate(client.write(ns, b"bid")) == 2
    assert client.url() != gateway.url
    assert network.payloads(ns) == [b"bid"]
