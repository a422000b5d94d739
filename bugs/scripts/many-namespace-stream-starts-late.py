"""A stream from `next` must give every entry that is written after it has opened (docs/http.md, Server-sent events).

A page opens `GET /v1/events?ns=...&from=next` for 100 lots. Once it has the 200, which is a browser's `open` event, it
writes a bid to the last lot. The stream must give that bid, or a `problem`. This is done ten times with no fault, and three
times while two members are paused for 2 s. --control opens that lot's own stream, `/v1/ns/ID/entries?from=next`.

Cause: `get` (crates/node/src/http/events.rs) answers at once, and `news` opens each feed only as the body is polled. So
`next` is fixed at some later time, and again by each new try. `entries::get` opens its feed before it answers.
"""

import http.client

import keelway
from catalogkit import *


def stream(node, path):
    """Returns once the answer's head has come, with a list that fills with events, and the socket."""
    connection = http.client.HTTPConnection("127.0.0.1", node.client)
    connection.request("GET", path, headers={"Accept": "text/event-stream"})
    link, answer, events = connection.sock, connection.getresponse(), []
    answer.status == 200 or setup_failed(f"the stream has the status {answer.status}")

    def read():
        try:
            for line in answer:
                line.startswith(b"data: ") and events.append(json.loads(line[6:]))
        except (OSError, http.client.HTTPException):
            pass

    threading.Thread(target=read, daemon=True).start()
    return events, link


with Network() as net:
    gateway, others = net.nodes[0], net.nodes[1:]
    with keelway.connect(gateway.url, net.id, key=keelway.Key.generate(), stay=True) as client:
        lots = [client.create(f"lot {number}") for number in range(100)]
        for lot in lots:
            client.set(lot, public=True)
        path = f"/v1/ns/{lot}/entries?from=next" if CONTROL else f"/v1/events?ns={','.join(lots)}&from=next"
        missed = {"calm": 0, "paused": 0}
        for how in ["calm"] * 10 + ["paused"] * 3:
            paused = others * (how == "paused")
            for node in paused:
                node.child.send_signal(signal.SIGSTOP)
            wake = threading.Timer(
                2 * bool(paused), lambda: [node.child.send_signal(signal.SIGCONT) for node in paused]
            )
            wake.start()
            events, link = stream(gateway, path)
            bid = client.write(lot, "bid").seq
            wake.join()

            def is_running():
                client.write(lot, "a later bid")
                return wait(lambda: events, 0.5)

            wait(is_running, 30) or setup_failed("the stream gave nothing")
            missed[how] += not any(event.get("seq") == bid or "code" in event for event in events)
            link.shutdown(socket.SHUT_RDWR)
finish(
    any(missed.values()),
    f"open streams left out a later bid, and named no problem: {missed['calm']} of 10 with no fault, "
    f"and {missed['paused']} of 3 in a pause",
)
