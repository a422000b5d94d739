"""A real three-node network, run by the `keelway` binary that KEELWAY_BIN names."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import keelway
import pytest


@dataclass
class Network:
    home: Path

    def run(self, *args: str) -> Any:
        command = [os.environ["KEELWAY_BIN"], *args, "--json"]
        env = {**os.environ, "KEELWAY_HOME": str(self.home)}
        done = subprocess.run(command, env=env, stdout=subprocess.PIPE, check=True, timeout=120)
        return json.loads(done.stdout or "null")

    def start(self) -> None:
        self.run("dev", "--detach", "--nodes", "3")
        status = self.run("dev", "status")
        self.id: str = status["network"]
        self.urls: list[str] = [node["url"] for node in status["nodes"]]

    @contextmanager
    def frozen(self) -> Iterator[None]:
        pids = [node["pid"] for node in self.run("dev", "status")["nodes"]]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def kill(self, url: str | None) -> str:
        """Kills the node at this URL, and returns its name."""
        [node] = [node for node in self.run("dev", "status")["nodes"] if node["url"] == url]
        os.kill(node["pid"], signal.SIGKILL)
        return str(node["name"])


@pytest.fixture(scope="session")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    network = Network(tmp_path_factory.mktemp("home"))
    try:
        network.start()
        yield network
    finally:
        network.run("dev", "stop")


@pytest.fixture
def ctrl_c() -> Iterator[None]:
    """Makes SIGINT raise KeyboardInterrupt. A shell starts its background jobs with that signal ignored."""
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, inherited)


@pytest.fixture
def client(network: Network) -> Iterator[keelway.Client]:
    """A new owner's client, with the namespace "room"."""
    with keelway.connect(network.urls, network.id, key=keelway.Key.generate()) as client:
        client.create("room")
        yield client
