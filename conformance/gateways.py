"""What stands between a client and a node: a link that is slow or meddles with bytes, or a liar."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from urllib.parse import urlsplit

from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect
from websockets.sync.server import ServerConnection, serve

Change = Callable[[bytes], bytes]

# A slow link passes this much at a time, and its sockets hold little more.
PACKET_BYTES = 8192


class Gateway:
    """Relays one connection to a node. `meddle` changes the bytes that the node sends back."""

    def __init__(self, url: str, bytes_per_s: int | None = None) -> None:
        self.meddle: Change = bytes
        self.bytes_per_s = bytes_per_s
        self.left = threading.Event()
        listener = socket.create_server(("127.0.0.1", 0))
        if bytes_per_s:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * PACKET_BYTES)
        self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        threading.Thread(target=self._serve, args=(listener, urlsplit(url).port), daemon=True).start()

    def _serve(self, listener: socket.socket, port: int) -> None:
        with listener:
            near, _ = listener.accept()
        with near, socket.create_connection(("127.0.0.1", port)) as far:
            down = (far, near, lambda data: self.meddle(data))
            threading.Thread(target=self._relay, args=down, daemon=True).start()
            self._relay(near, far, bytes)
        self.left.set()

    def _relay(self, source: socket.socket, sink: socket.socket, change: Change) -> None:
        with suppress(OSError):
            while data := source.recv(PACKET_BYTES if self.bytes_per_s else 1 << 20):
                time.sleep(len(data) / self.bytes_per_s if self.bytes_per_s else 0)
                sink.sendall(change(data))


class Liar:
    """Relays whole messages to a node. `down` changes each of the node's, and `answer` may reply to one of
    the client's in the node's place."""

    def __init__(
        self, url: str, down: Change = bytes, answer: Callable[[bytes], bytes | None] = lambda _: None
    ) -> None:
        self.node, self.down, self.answer = url.replace("http", "ws", 1) + "/v1/socket", down, answer
        server = serve(self._serve, "127.0.0.1", 0, max_size=None, ping_interval=None)
        self.url = f"http://127.0.0.1:{server.socket.getsockname()[1]}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def _serve(self, client: ServerConnection) -> None:
        with connect(self.node, max_size=None, proxy=None) as node, suppress(ConnectionClosed):
            threading.Thread(target=self._pass_down, args=(node, client), daemon=True).start()
            while True:
                message = client.recv(decode=False)
                if reply := self.answer(message):
                    client.send(reply)
                else:
                    node.send(message)

    def _pass_down(self, node: ClientConnection, client: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            while True:
                client.send(self.down(node.recv(decode=False)))
