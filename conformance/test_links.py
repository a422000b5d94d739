"""A message that takes seconds to cross a thin link is no reason to hang up."""

from gateways import Gateway
from rig import Connect, Network, fate, numbered

BYTES_PER_S = 300_000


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
