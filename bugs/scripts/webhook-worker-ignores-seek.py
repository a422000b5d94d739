"""After `--seek` has passed a batch that the webhook cannot take, the group must go on from the new place.

The webhook answers 500 to any batch with one bad bid. The operator seeks past that bid, and another is saved. A worker that
exits is started again, as a supervisor would. Until the seek it must keep trying the batch, and afterwards it must stop.
With --control the operator also restarts the worker by hand.
"""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from connectorskit import *

taken, failed = [], []


class Hook(BaseHTTPRequestHandler):
    def do_POST(self):
        data = [json.loads(line)["data"] for line in self.rfile.read(int(self.headers["content-length"])).splitlines()]
        failed.append(data) if "bad" in data else taken.extend(data)
        self.send_response(500 if "bad" in data else 200)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


with Network() as net:
    server = ThreadingHTTPServer(("127.0.0.1", 0), Hook)
    background(server.serve_forever)
    [lot], group = lots(net, "lot"), ("pipe", "--app", "house", "--group", "hook")
    command = (*group, "--follow", "--lease", "3s", "--to", f"http://127.0.0.1:{server.server_port}/")
    workers = [start(net, *command)]

    def is_taken(text: str) -> bool:
        has_ended(workers[-1]) and workers.append(start(net, *command))
        return text in taken

    net.ok("write", lot, "first")
    wait(lambda: is_taken("first"), 30) or finish(True, "the webhook gets no bids")
    seq = net.ok("write", lot, "bad")[0]["seq"]
    wait(lambda: len(failed) >= 3, 30) or finish(True, "the worker does not try a failed batch again")
    wait(lambda: has_ended(workers[-1]), 15)
    tries = len(failed)
    wait(lambda: len(failed) > tries, 60) or finish(True, "a following worker gives up a batch that no seek has passed")
    net.ok(*group, "--seek", f"{lot}:{seq}")
    CONTROL and stop(workers[-1])
    before = len(failed)
    net.ok("write", lot, "later")
    goes_on = wait(lambda: is_taken("later"), 60)
    tries = len(failed) + 1  # One may still be on its way.
    goes_on and wait(lambda: len(failed) > tries, 25) and finish(
        True, "the later bid arrived, but the passed batch is still posted"
    )
    print("--lag says", lag(net, "hook"))
finish(
    not goes_on,
    f"the later bid {'arrived' if goes_on else 'did not arrive in 60 s'}, and the passed batch was posted {len(failed) - before} more times",
)
