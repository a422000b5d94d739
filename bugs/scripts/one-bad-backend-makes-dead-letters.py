"""A webhook's 401 or 404 that comes from its set-up must make no dead letter.

Promise: "A fault of the set-up makes no dead letter" (crates/keelway/README.md).

Two webhooks each get five good orders from `pipe --dead-letter`.
- `/balanced` stands for a balancer that takes two servers in turn. One lacks the route as yet, and answers 404 to anything.
- `/relay` passes each line on to a service whose token has expired, and answers with the first failure, 401.
The worker may end or wait, as 0.6.0 ends, but must give up no order. With --control both take everything.

Cause: `Webhook::rejection` in crates/keelway/src/commands/pipe/webhook.rs takes one success of an empty body as sure proof
against the entry. Behind the balancer that probe also takes the sound server's turn, so every try meets the other.
"""

import itertools
from http.server import BaseHTTPRequestHandler, HTTPServer

from connectorskit import *

turns = itertools.count()


class Hook(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status = (404, 200)[next(turns) % 2] if self.path == "/balanced" else 401 if b"order" in body else 200
        self.send_response(200 if CONTROL else status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


server = HTTPServer(("127.0.0.1", 0), Hook)
background(server.serve_forever)
with Network() as net:
    found, stands = [], False
    for hook in ("balanced", "relay"):
        net.create(f"{hook} dead")
        lots(net, f"{hook} lot", app=hook)
        net.ok("write", f"{hook} lot", "--lines", stdin="".join(f"order {number}\n" for number in range(5)))
        flags = ("--group", "hook", "--dead-letter", f"{hook} dead")
        code, _, said = net.text("pipe", "--app", hook, *flags, "--to", f"http://127.0.0.1:{server.server_port}/{hook}")
        print(hook, said)
        letters = [json.loads(line["data"]) for line in net.ok("read", f"{hook} dead") if line["kind"] == "data"]
        orders = sum(letter["kind"] == "data" for letter in letters)
        found.append(f"{hook}: exit {code}, {orders} of 5 orders given up")
        stands |= orders > 0
finish(stands, "; ".join(found))
