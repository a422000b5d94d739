"""A node may steer a client to another, and a false hint costs the client nothing."""

import socket
from itertools import count
from threading import Event

from gateways import Liar
from rig import Connect, Network, fate

# The first byte of a hint, as docs/formats.md numbers replies.
HINT = b"\x0a"


def hinting(network: Network, url: str, begun: Event) -> str:
    """A gateway that names `url` after each message, once `begun`. A receipt may be anywhere in a message."""
    hint = HINT + len(url).to_bytes(4, "little") + url.encode()
    return Liar(network.urls[0], down=lambda sent: sent + hint if begun.is_set() else sent).url


def test_a_writer_moves_to_the_node_that_is_named(network: Network, connect: Connect) -> None:
    begun = Event()
    client = connect([hinting(network, network.urls[2], begun) for _ in range(2)])
    begun.set()
    ns, seqs = client.create(), count(2)
    # A client gives up a visit that is slow, and then needs another hint.
    while client.url() != network.urls[2]:
        assert fate(client.write(ns, b"bid")) == next(seqs)
    assert fate(client.write(ns, b"bid")) == next(seqs)


def test_a_writer_stays_while_the_named_node_says_nothing(network: Network, connect: Connect) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        begun = Event()
        gateway = hinting(network, f"http://127.0.0.1:{silent.getsockname()[1]}", begun)
        client = connect([gateway, network.urls[1]])
        begun.set()
        ns = client.create()
        with silent.accept()[0] as visitor:
            assert b"visit=true" in visitor.recv(4096)
            assert fate(client.write(ns, b"bid")) == 2
            assert client.url() == gateway
