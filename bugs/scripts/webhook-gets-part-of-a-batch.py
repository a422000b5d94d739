"""A webhook must get an atomic batch in one request, or it can apply half of one.

Ten batches of 150 kB wait for a group. The webhook takes each request by itself, but rejects one line, whose batch
becomes a dead letter. With --control there are two batches, which fit one request.
"""

import http.server
import threading
from collections import Counter

from fieldnet import *

BATCHES, ENTRIES = (2 if "--control" in sys.argv else 10), 100
parts, taken = [], []


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        lines = [json.loads(line) for line in self.rfile.read(int(self.headers["Content-Length"])).splitlines()]
        counts = Counter(line["batch"]["first"] for line in lines if "batch" in line)
        parts.extend(count for count in counts.values() if count < ENTRIES)
        is_bad = any(line.get("data", "").startswith("bad") for line in lines)
        taken.extend(line["seq"] for line in lines if not is_bad)
        self.send_response(422 if is_bad else 204), self.end_headers()

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Webhook)
threading.Thread(target=server.serve_forever, daemon=True).start()
with Network() as net:
    net.create("orders", "--batches"), net.create("dead")
    for number in range(BATCHES):
        lines = ["bad" if (number, at) == (5, ENTRIES - 1) else "good" for at in range(ENTRIES)]
        net.ok("write", "orders", "--batch", stdin="\n".join(line.ljust(1500, ".") for line in lines))
    url = f"http://127.0.0.1:{server.server_port}/"
    net.ok("pipe", "orders", "--group", "books", "--to", url, "--dead-letter", "dead", "--tries", "1")
    dead = {json.loads(entry["data"])["seq"] for entry in net.ok("read", "dead") if entry["kind"] == "data"}
half = len(dead.intersection(taken))
finish(bool(parts), f"{len(parts)} requests had part of a batch, and {half} entries of a dead batch were applied")
