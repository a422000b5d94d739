"""One order that a webhook turns down must not stop the other lots.

Promise: a bad entry "holds up only its own namespace" (docs/groups.md).

A firewall answers 403 to one payload. The handler behind it expects at least one line, and fails on an empty body: its
gateway answers 502, or with --drop the connection ends. One lot gets that payload, and another then gets a good order,
which must arrive within 40 s. With --control the handler takes an empty body.

Cause: `Webhook::rejection` (crates/keelway/src/commands/pipe/webhook.rs) passes on an outage of its own empty body as one
of the batch. So the whole batch is posted again for ever, is never halved, and the worker keeps its shares.
"""

from http.server import BaseHTTPRequestHandler, HTTPServer

from connectorskit import *

taken = []


class Hook(BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status = 403 if b"<script>" in body else 200 if body or CONTROL else 502
        if status == 502 and "--drop" in sys.argv:
            return
        taken.extend(json.loads(line).get("data") for line in body.splitlines() if status == 200)
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


server = HTTPServer(("127.0.0.1", 0), Hook)
background(server.serve_forever)
with Network() as net:
    net.create("dead")
    lots(net, "bad", "good")
    flags = ("--group", "hook", "--follow", "--dead-letter", "dead", "--to", f"http://127.0.0.1:{server.server_port}/")
    worker = start(net, "pipe", "--app", "house", *flags)
    net.ok("write", "good", "order 1")
    wait(lambda: "order 1" in taken, 30) or setup_failed(f"nothing arrived: {worker.said()}")
    net.ok("write", "bad", "<script>")
    time.sleep(2)
    net.ok("write", "good", "order 2")
    has_come = wait(lambda: "order 2" in taken, 40)
    finish(
        not has_come,
        f"the good order {'came' if has_come else 'did not come'}; the worker says: {worker.said()[-120:]}",
    )
