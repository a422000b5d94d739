"""Each scenario runs once for each client, on a network of its own."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from shutil import rmtree

import pytest

from rig import ADAPTERS, Client, Connect, Network


@pytest.fixture
def dev_flags() -> list[str]:
    """A file whose scenarios need another kind of network has its own."""
    return []


@pytest.fixture
def network(tmp_path: Path, dev_flags: list[str]) -> Iterator[Network]:
    network = Network(tmp_path)
    try:
        network.start(*dev_flags)
        yield network
    finally:
        network.stop()
        for data in tmp_path.glob("dev/*/data"):
            rmtree(data)


@pytest.fixture
def any_client(network: Network) -> Iterator[Connect]:
    """Connects a client in the language that a scenario names."""
    with ExitStack() as clients:

        def connect(
            urls: list[str] = network.urls,
            timeout_ms: int = 30_000,
            *,
            language: str,
            tickets: Sequence[str] = (),
            stay: bool = False,
        ) -> Client:
            client = Client(language)
            clients.callback(client.stop)
            client.send(urls=urls, network=network.id, timeout_ms=timeout_ms, tickets=tickets, stay=stay)
            return client

        yield connect


@pytest.fixture(params=ADAPTERS)
def connect(request: pytest.FixtureRequest, any_client: Connect) -> Connect:
    return partial(any_client, language=request.param)
