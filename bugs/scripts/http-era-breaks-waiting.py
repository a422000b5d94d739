"""An HTTP reader that waits for a later entry must be able to ask again with the `next` and `era` that it was given.

The log ends at 2, and the reader wants entry 5. With --control it leaves `era` out.
A reader whose place is past the end because a recovery lost its entries must still be told `diverged`.
"""

from closingkit import *

with Network(*THREE) as net:
    ns = net.create("orders", "--public")
    backup = take_backup(net, "night", ns)
    entries = f"{net.nodes[0].url}/v1/ns/{ns}/entries"
    first = json.loads(get(f"{entries}?from=5&wait=1s")[1])
    first.get("entries") == [] or finish(True, f"a long poll past the end gets {first}")
    era = None if CONTROL else first.get("era", 0)
    again = f"{entries}?from={first['next']}" + f"&era={era}" * (era is not None)
    status, body = get(f"{again}&wait=1s")
    false_place = get(entries, 5, Accept="text/event-stream", Last_Event_ID="4")[1]
    "broken_promise" in false_place or finish(True, f"a `Last-Event-ID` past the end gets {false_place!r}")
    threading.Timer(2, save, (net, "order", 3)).start()
    events = get(f"{again}&to=5", 30, Accept="text/event-stream")[1]
    wait(lambda: len(payloads(net, ns)) == 3, 20)
    seen = json.loads(get(entries)[1])
    recover_from(net, backup, ns)
    lost = get(f"{entries}?from={seen['next']}&era={seen.get('era', 0)}&wait=1s")[1]
    json.loads(lost).get("code") == "diverged" or finish(
        True, f"a reader of entries that were then lost gets {lost[:170]}"
    )
finish(
    status != 200 or "order 2" not in events,
    f"the second poll gets {status} {body[:170]}, and the stream gets entry 5: {'order 2' in events}",
)
