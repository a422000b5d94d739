"""A read from a time before a busy namespace's `--max-age` gives one entry, and fails as `trimmed`.

Promise: "A read can start at `last-data`, or `since` a time. The client finds those among the kept entries"
(docs/clients.md). The caller has named no number, and `earliest` reads the same log without fail.

Steps: a lot keeps entries for 4 s, and gets 500 bids a second. It is read from an hour ago, five times each with
`read`, with `read --app` and over HTTP. Each must give the kept entries. With --control the lot keeps entries for an
hour, and a single trim drops the first ones.

Cause: `Search::next` (crates/protocol/src/search.rs) halves its way down with reads of one entry, and ends on the
floor. `Reader::conclude_search` (crates/protocol/src/reader/jumps.rs) fixes the start there, and the entry after it has
aged out before the next page is asked for. An app's reader and the node's HTTP use the same search."""

import datetime
import threading

from connectorskit import *

RATE, TRIES = 500, 5

with Network() as net:
    lot = net.create("lot", "--app", "house", "--public", "--max-age", "1h" if CONTROL else "4s")
    writer = net.spawn("write", "lot", "--lines", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)

    def bid() -> None:
        while writer.poll() is None:
            writer.stdin.write(b"a bid\n")
            time.sleep(1 / RATE)

    threading.excepthook = lambda _: None
    threading.Thread(target=bid, daemon=True).start()
    time.sleep(7)
    CONTROL and net.ok("ns", "trim", "lot", "--below", 100)
    ago = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(hours=1)
    since, words = ago.strftime("%Y-%m-%dT%H:%M:%SZ"), []

    def fails(*source: str) -> bool:
        code, entries, why = net.run("read", *source, "--from", since)
        words.extend([f"{len(entries)} given, then {why}"] if code else [])
        return code != 0 or len(entries) < 100

    ways = {
        "read": lambda: fails("lot"),
        "read --app": lambda: fails("--app", "house"),
        "HTTP": lambda: get(f"{net.nodes[0].url}/v1/ns/{lot}/entries?from={since}")[0] != 200,
    }
    failed = {name: sum(way() for _ in range(TRIES)) for name, way in ways.items()}
    len(net.ok("read", "lot")) > 100 or setup_failed("the lot has too few entries")
    finish(
        any(failed.values()), f"of {TRIES} reads each from an hour ago, these failed: {failed}. {''.join(words[:1])}"
    )
