"""A reader that keeps its place as the HTML standard says must miss no entry over an outage.

The standard starts each connection with an empty "last event ID buffer", and copies that buffer to the
reader's last event ID at every blank line. The reader below does just that, as httpx-sse does.
With --control the outage is too short for the reader to reconnect during it.
"""

from fieldkit import *

CONTROL = "--control" in sys.argv


def follow(url, got, ids, stop):
    last = ""
    while not stop:
        headers = {"Accept": "text/event-stream", **({"Last-Event-ID": last} if last else {})}
        try:
            with HTTP.open(urllib.request.Request(url, headers=headers), timeout=60) as stream:
                buffer, kind, data = "", "", ""
                for raw in stream:
                    field, _, value = raw.decode().rstrip("\n").partition(": ")
                    if field == "id":
                        buffer = value
                    elif field == "event":
                        kind = value
                    elif field == "data":
                        data = value
                    elif raw == b"\n":
                        last = buffer
                        if data and kind:
                            ids.append(last)
                        elif data:
                            got.append(json.loads(data)["seq"])
                        kind, data = "", ""
        except OSError:
            pass
        time.sleep(3)


with Network() as net:
    ns, (mine, *others) = net.create("feed", "--public"), net.nodes
    stop, readers = [], {start: ([], []) for start in ("next", "1")}
    for start, (got, ids) in readers.items():
        background(follow, f"{mine.url}/v1/ns/{ns}/entries?from={start}&timeout=2s", got, ids, stop)
    time.sleep(1)
    first = net.ok("write", "feed", "before")[0]["seq"]
    if not wait(lambda: all(first in got for got, _ in readers.values()), 10):
        print("setup failed: the streams did not start")
        sys.exit(2)

    # The reader's node is left without a majority.
    for node in others:
        node.stop(signal.SIGKILL)
    if not CONTROL and not wait(lambda: all(len(ids) >= 2 for _, ids in readers.values()), 100):
        print("the readers were not told of the outage twice")
    for node in others:
        node.start()
    for number in range(5):
        net.ok("write", "feed", f"just after {number}", "--timeout", "30s")
    time.sleep(8)
    last = net.ok("write", "feed", "later")[0]["seq"]
    wait(lambda: all(last in got for got, _ in readers.values()), 20)
    stop.append(True)

(live, ids), (whole, _) = readers["next"], readers["1"]
print("the last event ID after each `problem` event:", ids)
finish(
    live != list(range(first, last + 1)) or whole != list(range(1, last + 1)),
    f"the log has entries 1 to {last}; a reader from=next got {live}, and one from=1 got {whole}",
)
