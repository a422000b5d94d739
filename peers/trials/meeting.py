"""Where the machines of one trial wait for each other and exchange public data.

The first machine serves plain HTTP. Each machine posts a JSON value for a named step, and gets everybody's
values once all have posted. Nothing that passes is ever run as a command.
"""

import contextlib
import json
import secrets
import threading
import time
import zlib
from collections import defaultdict
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import Any, Self

from . import Failure, Json

RETRY_S = 0.05
# A machine may still be finishing the trial before this one.
ARRIVAL_LIMIT_S = 60
# How long the first machine stays to give the others their last answer.
LINGER_S = 3


def pack(value: object) -> bytes:
    return zlib.compress(json.dumps(value).encode(), 1)


def unpack(data: bytes) -> Any:
    return json.loads(zlib.decompress(data))


class Room(ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def __init__(self, address: tuple[str, int], label: str, hosts: list[str]) -> None:
        super().__init__(address, Door)
        self.label, self.hosts = label, hosts
        self.changed = threading.Condition()
        self.steps: dict[str, dict[int, Any]] = defaultdict(dict)
        self.tickets: dict[int, str] = {}
        self.gone: set[int] = set()
        self.failure: str | None = None

    def admits(self, post: Json) -> bool:
        """A machine that has gone on to its next trial has a new ticket, and must wait for the next room."""
        with self.changed:
            is_ours = post["label"] == self.label and post["index"] in range(len(self.hosts))
            return is_ours and self.tickets.setdefault(post["index"], post["ticket"]) == post["ticket"]

    def meet(self, post: Json) -> Json:
        with self.changed:
            values = self.steps[post["step"]]
            values[post["index"]] = post["value"]
            self.failure = self.failure or post["failure"]
            self.changed.notify_all()
            self.changed.wait_for(lambda: self.failure or len(values) == len(self.hosts), post["limit_s"])
            missing = [f"{host} (machine {at})" for at, host in enumerate(self.hosts) if at not in values]
            if missing and not self.failure:
                self.failure = f"waited {post['limit_s']:.0f} s at '{post['step']}' for {', '.join(missing)}"
                self.changed.notify_all()
            is_shared = not self.failure and (post["index"] == 0 or not post["is_last"])
            return {"failure": self.failure, "values": [values[at] for at in sorted(values) if is_shared]}

    def see_off(self, index: int) -> None:
        with self.changed:
            self.gone.add(index)
            self.changed.notify_all()

    def close(self) -> None:
        with self.changed:
            self.changed.wait_for(lambda: len(self.gone) == len(self.hosts), LINGER_S)
        self.shutdown()
        self.server_close()


class Door(BaseHTTPRequestHandler):
    server: Room
    timeout = 30

    def do_POST(self) -> None:
        post = unpack(self.rfile.read(int(self.headers["Content-Length"])))
        if not self.server.admits(post):
            return self.send_error(HTTPStatus.SERVICE_UNAVAILABLE)
        answer = self.server.meet(post)
        self.send_response(HTTPStatus.OK)
        self.end_headers()
        self.wfile.write(pack(answer))
        if answer["failure"] or post["is_last"]:
            self.server.see_off(post["index"])

    def log_message(self, *_: object, **__: object) -> None:
        pass


class Meeting:
    """A machine that leaves the `with` block by an exception makes every other machine's next wait fail."""

    def __init__(self, hosts: list[str], index: int, label: str, listen: str, port: int) -> None:
        self.hosts, self.index, self.port = hosts, index, port
        self.sender = {"label": label, "index": index, "ticket": secrets.token_hex()}
        self.has_met = False
        try:
            self.room = Room((listen, port), label, hosts) if index == 0 else None
        except OSError as error:
            raise Failure(f"cannot listen on port {port}: {error}. Pick another --base-port") from error

    def __enter__(self) -> Self:
        if self.room:
            threading.Thread(target=self.room.serve_forever, args=[RETRY_S], daemon=True).start()
        try:
            self.gather("arriving", limit_s=ARRIVAL_LIMIT_S)
        except BaseException as error:
            self.__exit__(None, error, None)
            raise
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        if error and self.has_met:
            with contextlib.suppress(Failure):
                failure = f"{self.hosts[self.index]} (machine {self.index}): {error or repr(error)}"
                self.post("leaving", None, 0, is_last=True, failure=failure)
        if self.room:
            self.room.close()

    def gather(self, step: str, value: object = None, limit_s: float = 45) -> list[Any]:
        """Returns every machine's value, in their order, once all have reached this step."""
        return self.post(step, value, limit_s, is_last=False)

    def hand_in(self, value: object, limit_s: float) -> list[Any]:
        """The last step. Only the first machine gets the values."""
        return self.post("handing in", value, limit_s, is_last=True)

    def post(
        self, step: str, value: object, limit_s: float, *, is_last: bool, failure: str | None = None
    ) -> list[Any]:
        post = {"step": step, "value": value, "limit_s": limit_s, "is_last": is_last, "failure": failure}
        body, deadline = pack(self.sender | post), time.monotonic() + limit_s
        while True:
            try:
                answer = self.send(body, limit_s)
                break
            except (OSError, HTTPException, zlib.error) as error:
                if self.has_met or time.monotonic() > deadline:
                    where = f"{self.hosts[0]}:{self.port}"
                    raise Failure(f"the first machine, {where}, failed at '{step}': {error}") from error
                time.sleep(RETRY_S)
        self.has_met = True
        if answer["failure"]:
            raise Failure(answer["failure"])
        return list(answer["values"])

    def send(self, body: bytes, limit_s: float) -> Json:
        with contextlib.closing(HTTPConnection(self.hosts[0], self.port, timeout=limit_s + LINGER_S)) as link:
            link.request("POST", "/", body)
            reply = link.getresponse()
            if reply.status != HTTPStatus.OK:
                raise HTTPException("it is running another trial")
            return dict(unpack(reply.read()))
