"""A webhook that asks for a pause of over a minute is called again after 60 s.

Promise: a webhook is tried again after 429 or a 5xx "as `Retry-After` says" (crates/keelway/README.md). No document
names a limit, and RFC 9110 gives the header as how long the client ought to wait.

Steps: a following worker's webhook answers 429 with `Retry-After: 75`. The next POST must not come sooner.
With --control it asks for 20 s.

Cause: `LONGEST_ASKED` in `Webhook::post` (crates/keelway/src/commands/pipe/webhook.rs)."""

import http.server
import threading

from connectorskit import *

ASKED, posts = 20 if CONTROL else 75, []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        posts.append(time.monotonic())
        self.send_response(429 if len(posts) == 1 else 200)
        self.send_header("Retry-After", str(ASKED))
        self.end_headers()

    def log_message(self, *_):
        pass


with Network() as net:
    hook = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Hook)
    threading.Thread(target=hook.serve_forever, daemon=True).start()
    lots(net, "lot")
    start(net, "pipe", "--app", "house", "--group", "hook", "--follow", "--to", f"http://127.0.0.1:{hook.server_port}/")
    wait(lambda: len(posts) > 1, ASKED + 30) or setup_failed(f"{len(posts)} POSTs came")
    finish(
        posts[1] - posts[0] < ASKED - 1,
        f"it asked for {ASKED} s, and the next POST came after {posts[1] - posts[0]:.0f} s",
    )
