"""Starts one machine's nodes of a fresh Keelway network or NATS cluster.

Clients and monitoring stay on loopback, since the load runs on the nodes' own machine.
"""

import base64
import json
import os
import socket
import urllib.request
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from . import Failure, Json
from .machine import Machine, Node, call, retry

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(port: int, path: str) -> str:
    with HTTP.open(f"http://127.0.0.1:{port}{path}", timeout=2) as reply:
        return str(reply.read().decode())


def operators(machine: Machine) -> dict[Node, int]:
    """Each machine is one operator, unless `--operators` asks for a few large and many small ones.

    Operator 0 is then the largest, and has nodes on many machines.
    """
    count = machine.args.operators
    if not count:
        return {node: node.machine for node in machine.nodes}
    held, owners = [0] * count, {}
    for node in machine.nodes:
        owners[node] = min(range(count), key=lambda operator: held[operator] ** 2 * (operator + 1))
        held[owners[node]] += 1
    return owners


class System(ABC):
    scheme: str
    pages: tuple[str, ...]

    def __init__(self, machine: Machine) -> None:
        self.machine, self.args = machine, machine.args

    @abstractmethod
    def start(self) -> None:
        """Every machine calls this at the same time."""

    @abstractmethod
    def wait_ready(self) -> None: ...

    def url(self, node: Node) -> str:
        return f"{self.scheme}://127.0.0.1:{node.client_port}"

    def wait_listening(self) -> None:
        def refused() -> list[str]:
            names = []
            for node in self.machine.own:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", node.client_port)) != 0:
                        names.append(node.name)
            return names

        def exited() -> list[str]:
            late = refused()
            gone = [name for name, child in self.machine.children.items() if child.poll() is not None]
            if late and not gone:
                raise Failure(f"{late[0]} does not listen: {self.machine.log(late[0])}")
            return gone

        if gone := retry("starting", exited):
            raise Failure(f"{gone[0]} exited: {self.machine.log(gone[0])}")
        self.machine.meeting.gather("listening")

    def wait_for_page(self, ports: list[int], path: str) -> None:
        retry(f"GET {path}", lambda: [get(port, path) for port in ports])

    def observe(self, nodes: list[Node]) -> Json:
        """Each node's monitoring pages, or why one could not be had."""

        def page(node: Node, path: str) -> str:
            try:
                return get(node.admin_port, path)
            except (OSError, HTTPException) as error:
                return f"failed: {error}"

        with ThreadPoolExecutor(16) as pool:
            pages = pool.map(lambda node: {path: page(node, path) for path in self.pages}, nodes)
            return dict(zip((node.name for node in nodes), pages, strict=True))


class Keelway(System):
    """It uses only the commands that operators use, with their defaults."""

    scheme = "http"
    pages = ("/metrics", "/status")

    def command(self, *argv: object) -> list[object]:
        return [self.args.binary, "--home", self.machine.data / "home", *argv]

    def new_key(self, name: str) -> str:
        return str(json.loads(call(self.command("key", "new", name, "--json")))["key"])

    def init(self, node: Node, operator: int, operator_key: str) -> str:
        """Returns the node's public card."""
        folder = self.machine.data / node.name
        folder.mkdir()
        (folder / "node.toml").write_text(self.args.settings.read_text() if self.args.settings else "")
        flags = {
            "config": folder / "node.toml",
            "notes": self.machine.memory,
            "name": node.name,
            "site": node.site,
            "operator": operator_key,
            "operator-name": f"operator{operator}",
            "clients-listen": f"127.0.0.1:{node.client_port}",
            "clients-advertise": self.url(node),
            "peers-listen": f"{self.args.listen}:{node.peer_port}",
            "peers-advertise": f"{node.host}:{node.peer_port}",
            "admin-listen": f"127.0.0.1:{node.admin_port}",
        }
        call(self.command("node", "init", *(f"--{flag}={value}" for flag, value in flags.items())))
        return (folder / "card.toml").read_text()

    def found(self, cards: list[str]) -> Json:
        files = [self.machine.data / f"card{at}.toml" for at in range(len(cards))]
        for file, card in zip(files, cards, strict=True):
            file.write_text(card)
        out = self.machine.data / "network.bin"
        flags = [f"--stewards={self.new_key('steward')}", f"--members={self.args.members}", "--no-tickets"]
        found = json.loads(call(self.command("network", "found", *files, *flags, "--json", "--out", out)))
        return {"id": found["network"], "file": base64.b64encode(out.read_bytes()).decode()}

    def start(self) -> None:
        machine, owners = self.machine, operators(self.machine)
        gather, is_first = machine.meeting.gather, machine.index == 0
        names = [f"operator{operator}" for operator in range(max(owners.values()) + 1) if is_first]
        keys = gather("making operators' keys", list(map(self.new_key, names)))[0]
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            own = list(pool.map(lambda node: self.init(node, owners[node], keys[owners[node]]), machine.own))
        cards = [card for some in gather("making cards", own) for card in some]
        network = gather("founding", self.found(cards) if is_first else None)[0]
        for node in machine.own:
            folder = machine.data / node.name
            (folder / "network.bin").write_bytes(base64.b64decode(network["file"]))
            machine.spawn(node.name, self.command("node", "run", "--config", folder / "node.toml"))
        self.wait_listening()
        if is_first:
            where = [f"--network={network['id']}", f"--node={self.url(machine.own[0])}"]
            call(self.command("network", "open", "--key=steward", *where))

    def wait_ready(self) -> None:
        self.wait_for_page([node.client_port for node in self.machine.own], "/readyz")


class Nats(System):
    """It acknowledges before its flush, which is its default. No two replicas share a machine."""

    scheme = "nats"
    pages = ("/varz", "/jsz")

    def start(self) -> None:
        for node in self.machine.own:
            others = [other for other in self.machine.nodes if other != node]
            config = {
                "server_name": node.name,
                "server_tags": [f"machine:{node.machine}"],
                "listen": f"127.0.0.1:{node.client_port}",
                "http": f"127.0.0.1:{node.admin_port}",
                "jetstream": {
                    "store_dir": str(self.machine.data / node.name),
                    "unique_tag": "machine:",
                    # These keep a burst from being dropped with "429 Too Many Requests".
                    "max_buffered_msgs": 1_000_000,
                    "max_buffered_size": 2**30,
                },
                "cluster": {
                    "name": "trial",
                    "listen": f"{self.args.listen}:{node.peer_port}",
                    "advertise": f"{node.host}:{node.peer_port}",
                    "routes": [f"nats://{other.host}:{other.peer_port}" for other in others],
                },
            }
            file = self.machine.data / f"{node.name}.conf"
            file.write_text(json.dumps(config))
            self.machine.spawn(node.name, [self.args.binary, "-c", file])
        self.wait_listening()

    def wait_ready(self) -> None:
        self.wait_for_page([node.admin_port for node in self.machine.own], "/healthz")


SYSTEMS: dict[str, type[Keelway] | type[Nats]] = {"keelway": Keelway, "nats": Nats}
