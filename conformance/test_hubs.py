"""While a committee is busy, its writers move to a hub, and lose nothing with it."""

import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass

import pytest

from rig import BINARY, Client, Connect, Network, fate

# A committee is busy from 2,000 writes a second on.
BURST, BURST_EVERY_S = b"filler\n" * 400, 0.1


@dataclass
class Auction:
    ns: str
    gateways: list[str]


@pytest.fixture
def dev_flags() -> list[str]:
    return ["--nodes", "9", "--members", "3"]


@pytest.fixture
def auction(network: Network, any_client: Connect) -> Iterator[Auction]:
    """A namespace whose committee is kept busy by a neighbour, and the nodes that are not its members."""
    network.cli("dev", "stop")
    for config in network.home.glob("dev/*/node.toml"):
        settings = config.read_text().replace("most_gateways = 32", "most_gateways = 0")
        config.write_text(settings.replace("[repair]\n", "[repair]\nbalance = false\n"))
    network.cli("dev", "--detach")
    owner = any_client(language="rust")
    ns = owner.create()
    members = network.cli("ns", "show", ns)[0]["members"]
    others = (owner.create(f"filler{number}") for number in range(1000))
    filler = next(one for one in others if network.cli("ns", "show", one)[0]["members"] == members)
    command = [str(BINARY), "write", filler, "--lines", "--home", str(network.home), "--timeout", "60s"]
    command += ["--node", network.leader(filler)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0) as load:

        def fill() -> None:
            with suppress(OSError, ValueError):
                while load.stdin and load.stdin.write(BURST):
                    time.sleep(BURST_EVERY_S)

        threading.Thread(target=fill, daemon=True).start()
        yield Auction(ns, [str(node["url"]) for node in network.nodes() if node["name"] not in members])
        load.kill()


class Bidder:
    """Checks that each bid gets the next number, and comes back through its own follow."""

    def __init__(self, client: Client, ns: str) -> None:
        self.client, self.ns = client, ns
        assert client.call("open", ns, start="next", follow=True) == {}

    def bid(self) -> None:
        payload = b"bid %d" % time.monotonic_ns()
        seq = fate(self.client.write(self.ns, payload))
        while (entry := self.client.take(self.ns, 1)["entries"][0])["seq"] != seq:
            assert entry["data"] != payload.hex()
        assert entry["data"] == payload.hex()


def bid_until(bidders: list[Bidder], is_done: Callable[[], bool]) -> None:
    while not is_done():
        for bidder in bidders:
            bidder.bid()


def each_from(urls: list[str], count: int) -> list[list[str]]:
    return [urls[at:] + urls[:at] for at in range(count)]


@pytest.mark.parametrize("fault", [Network.kill, Network.freeze])
def test_bidders_gather_at_a_hub_and_then_at_the_next(
    network: Network, auction: Auction, connect: Connect, fault: Callable[[Network, str], None]
) -> None:
    bidders = [Bidder(connect(urls), auction.ns) for urls in each_from(auction.gateways, 3)]

    def places() -> set[str]:
        return {bidder.client.url() for bidder in bidders}

    bid_until(bidders, lambda: len(places()) == 1)
    [hub] = places()
    # One whose home was the hub starts afresh, with a home that may have nowhere to send it.
    bidders = [one for one, home in zip(bidders, auction.gateways, strict=False) if home != hub]
    fault(network, hub)
    for bidder in bidders:
        bidder.bid()
    bid_until(bidders, lambda: len(places()) == 1)
    assert places() < set(auction.gateways) - {hub}
    network.thaw()
    payloads = network.payloads(auction.ns)
    assert payloads == sorted(set(payloads))


def test_a_client_that_is_told_to_stay_does(auction: Auction, connect: Connect) -> None:
    lists = each_from(auction.gateways, 2)
    staying, roaming = (
        [Bidder(connect(urls, stay=stay), auction.ns) for urls in lists] for stay in (True, False)
    )
    bid_until(staying + roaming, lambda: roaming[0].client.url() == roaming[1].client.url())
    for bidder in staying * 50:
        bidder.bid()
    assert [bidder.client.url() for bidder in staying] == auction.gateways[:2]
