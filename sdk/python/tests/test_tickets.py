"""Creating a namespace on a network that wants tickets."""

from pathlib import Path

import keelway
import pytest
from conftest import Network


def test_a_ticket_lets_a_key_create_namespaces(tmp_path: Path) -> None:
    network, key = Network(tmp_path), keelway.Key.generate()
    try:
        network.run("dev", "--detach", "--tickets")
        network.start()
        issued = network.run("ticket", "issue", key.public, "--key", "dev-operator")
        with keelway.connect(network.urls, network.id, key=key) as client:
            with pytest.raises(keelway.NotYet, match="ticket"):
                client.create("room")
            client.use_ticket(issued["ticket"])
            client.create("room")
            assert client.write("room", "hello").seq == 2
    finally:
        network.run("dev", "stop")
