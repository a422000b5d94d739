"""A message that takes seconds to cross a thin link is no reason to hang up, and a link that dies is left."""

import threading

from gateways import Gateway, Liar
from rig import Connect, Network, fate, numbered

BYTES_PER_S = 300_000
FOUNDING = b"\1"


def test_a_backlog_comes_down_one_connection(network: Network, connect: Connect) -> None:
    loader = connect(language="rust")
    ns = loader.create()
    loader.call("append", ns, data=[payload.ljust(1000) for payload in numbered(0, 1000)])
    loader.flush()
    gateway = Gateway(network.urls[0], BYTES_PER_S)
    assert connect([gateway.url]).read(ns) == network.log(ns)
    assert not gateway.left.is_set()


def test_the_largest_write_goes_up_one_connection(network: Network, connect: Connect) -> None:
    gateway = Gateway(network.urls[0], BYTES_PER_S)
    client = connect([gateway.url])
    assert fate(client.write(client.create(), b"x" * (1 << 20))) == 2
    assert not gateway.left.is_set()


def test_a_client_with_one_url_outlives_that_node(network: Network, connect: Connect) -> None:
    located = threading.Event()

    def watch(message: bytes) -> bytes:
        # A message holds several replies, so the one that names the nodes need not be its first.
        if not message.startswith(FOUNDING) and all(url.encode() in message for url in network.urls):
            located.set()
        return message

    client = connect([Liar(network.urls[0], down=watch).url])
    ns = client.create()
    assert located.wait(30)
    assert fate(client.write(ns, b"bid")) == 2
    network.kill(network.urls[0])
    assert fate(client.write(ns, b"bid")) == 3
