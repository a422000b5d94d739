"""An entry that has a dead letter must not also reach the sink, unless somebody seeks back to it.

A worker's sink rejects an order, which becomes a dead letter. The sink then fails to store the place after it, as if
the worker had been killed at that moment. The next worker's sink takes the order, so whoever deals with the letter books
it again. With --control the place is stored.

Cause: `Part::get_past` in crates/client/src/app_reader/part.rs writes the letter before anything records that the group
has given the entry up, and a worker that takes over does not look for letters.
"""

import keelway
from recordkit import CONTROL, main


def scene(net):
    nodes = net.found()
    with keelway.connect([node.url for node in nodes], net.id, key=keelway.Key.generate()) as client:
        lot, dead, stored, taken = client.create("lot"), client.create("dead"), {}, []
        client.write(lot, "order")
        for is_down in True, False:
            terms = {"dead_letter": dead, "tries": 1, "places": lambda _: [*stored.values()]}
            with client.join("books", ns=lot, **terms) as worker:
                for batch in worker:
                    orders = [entry for entry in batch.entries if entry.kind == "data"]
                    if orders and is_down:
                        worker.reject("the sink is down")
                    elif batch.notices and not CONTROL:
                        break
                    else:
                        taken += orders
                        stored |= batch.cursors
        letters = [entry for entry in client.read(dead) if entry.kind == "data"]
    if not letters:
        return 2, "set-up failed: no letter was written"
    return bool(taken), f"the order has {len(letters)} letters, and the sink took it {len(taken)} times"


main(scene)
