"""An app is followed whole, though it has more namespaces than the node lets a connection follow."""

import re
import threading
import time
from contextlib import suppress

from websockets.exceptions import ConnectionClosed
from websockets.sync.client import connect
from websockets.sync.server import ServerConnection

from gateways import Liar
from rig import OWNER, Client, Connect, Network
from test_apps import LONG_LEASE_MS, batches, create_lots
from test_liars import DECLINED
from test_starts import EITHER, bid

CANCEL = b"\2"
BUSY = b"\2" + (100).to_bytes(4, "little")
# A message holds any number of requests. This finds the owner's follows, each with its tag and namespace.
FOLLOW = re.compile(b"\1(.{8})(.{32})\1\1%s.{72}\1" % re.escape(bytes.fromhex(OWNER.public)), re.DOTALL)
ROOM = 4


class Cramped(Liar):
    """Declines a follow as busy once `room` others are open on its connection, as a full node does."""

    def __init__(self, url: str) -> None:
        self.room = ROOM
        self.followed: set[str] = set()
        self.has_declined = False
        super().__init__(url)

    def _serve(self, client: ServerConnection) -> None:
        tags: set[bytes] = set()

        def admit(follow: re.Match[bytes]) -> bytes:
            tag, ns = follow.groups()
            if tag not in tags and len(tags) >= self.room:
                self.has_declined = True
                client.send(DECLINED + tag + BUSY)
                return b""
            tags.add(tag)
            self.followed.add(ns.hex())
            return follow[0]

        with connect(self.node, max_size=None, proxy=None) as node, suppress(ConnectionClosed):
            threading.Thread(target=self._pass_down, args=(node, client), daemon=True).start()
            while True:
                message = client.recv(decode=False)
                tags -= {tag for tag in tags if CANCEL + tag in message}
                if rest := FOLLOW.sub(admit, message):
                    node.send(rest)


def expect(client: Client, places: list[str]) -> None:
    taken = batches(client, len(places))
    assert (taken["entries"], taken["failed"]) == (sorted(places), [])


def assert_stayed(client: Client, gateway: Cramped) -> None:
    """Leaving is no cure: in a real network the other nodes have the same limit."""
    assert gateway.has_declined
    assert client.url().startswith(gateway.url)


def follow(client: Client, lots: list[str], in_group: bool = False) -> None:
    house = client.create("house")
    if in_group:
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, follow=True)
    else:
        client.call("read_app", house, follow=True)
    expect(client, [f"{lot}:1" for lot in lots])


@EITHER
def test_namespaces_past_the_room_for_follows_are_read_and_later_followed(
    network: Network, connect: Connect, in_group: bool
) -> None:
    lots, gateway = create_lots(network, *range(3 * ROOM)), Cramped(network.urls[0])
    client = connect([gateway.url])
    follow(client, lots, in_group)
    assert_stayed(client, gateway)
    [later] = create_lots(network, "later")
    expect(client, [f"{later}:1"])
    lots.append(later)
    for _ in range(2):
        expect(client, [bid(client, lot) for lot in lots])
    gateway.room = 100
    while not set(lots) <= gateway.followed:
        expect(client, [bid(client, lots[0])])
        time.sleep(0.1)
    expect(client, [bid(client, lot) for lot in lots])


def test_an_app_gives_room_to_another_follow_of_its_client(network: Network, connect: Connect) -> None:
    lots, gateway = create_lots(network, *range(3 * ROOM)), Cramped(network.urls[0])
    client = connect([gateway.url])
    follow(client, lots)
    other = client.create("other")
    client.call("open", other, follow=True)
    seq = client.write(other, b"bid")["seq"]
    assert client.send(op="take", ns=other, count=seq)["entries"] == network.log(other)
    expect(client, [bid(client, lot) for lot in lots])
    assert_stayed(client, gateway)
