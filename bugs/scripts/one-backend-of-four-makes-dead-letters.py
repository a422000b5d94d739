"""One faulty server of four behind a balancer must make no dead letter.

Promise: "A fault of the set-up makes no dead letter" (crates/keelway/README.md).

A webhook stands for a balancer that takes four servers in turn. One lacks the route as yet, and answers 404 to anything.
For 30 s, five lots get good orders in turn, and the worker follows them with dead letters. It may end or wait, but must
give up no order. With --control all four are sound.

Cause: `Webhook::rejection` (crates/keelway/src/commands/pipe/webhook.rs) sends two empty bodies, which two sound
servers take. The third takes another lot's order, which `Blame` counts as proof, and the next try meets the faulty one.
"""

import itertools
from http.server import BaseHTTPRequestHandler, HTTPServer

from connectorskit import *

turns, LOTS = itertools.count(), [f"lot {number}" for number in range(5)]


class Hook(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(404 if next(turns) % 4 == 3 and not CONTROL else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


server = HTTPServer(("127.0.0.1", 0), Hook)
background(server.serve_forever)
with Network() as net:
    net.create("dead")
    lots(net, *LOTS)
    flags = ("--group", "hook", "--follow", "--dead-letter", "dead", "--to", f"http://127.0.0.1:{server.server_port}/")
    worker, end, orders = start(net, "pipe", "--app", "house", *flags), time.monotonic() + 30, 0
    while time.monotonic() < end:
        net.ok("write", LOTS[orders % len(LOTS)], f"order {orders}")
        orders += 1
        time.sleep(0.2)
    letters = [json.loads(line["data"]) for line in net.ok("read", "dead") if line["kind"] == "data"]
    print(worker.said())
    given_up = sum(letter["kind"] == "data" for letter in letters)
    finish(given_up > 0, f"{given_up} of {orders} good orders were given up, and the worker's exit is {worker.poll()}")
