"""An app's withdrawal must reach a lot in which the owner's server goes on withdrawing other keys.

The promise: `app withdraw` takes a role in all the app's namespaces, and a sweep that is repeated succeeds (docs/rooms.md).

The steps: the owner's server withdraws 10 bidders a second from one lot. The owner, 100 ms away, runs `app withdraw` for a
clerk, and repeats it once. The clerk must then be out of that lot. With --control the server withdraws nobody.

The cause: `Policy::outdate_readings` (crates/log/src/readings.rs) lets any withdrawal by an owner outdate a reading, whichever
key it names. A sweep needs three round trips from its reading to its write, so it loses all its 16 plans, and says that the owner
lacks the right. Changes of recovery keys and handovers name their readings in the same way.
"""

import keelway
from catalogkit import *
from shelfkit import Delay

with Network() as net:
    net.key("clerk")
    house, lot = net.create("house"), net.create("lot", "--app", "house")
    net.ok("app", "grant", house, "clerk")
    bidders, stop = [key.hex() for key in fresh_keys(1000)], threading.Event()
    far = Delay(net.nodes[0].client, lambda: 0.05)
    net.ok("profile", "add", "far", "--network", net.id, "--node", f"http://127.0.0.1:{far.port}", "--key", "me")
    with keelway.connect([node.url for node in net.nodes], net.id, key=own_key(net)) as client:
        client.grant(lot, bidders)

        def withdraw_bidders():
            while bidders and not CONTROL and not stop.wait(0.1):
                client.withdraw(lot, [bidders.pop()])

        server = background(withdraw_bidders)
        runs = [net.text("app", "withdraw", house, "clerk", "--profile", "far") for _ in range(2)]
        stop.set(), server.join()
    is_in = writes(net, lot, "clerk")
finish(
    is_in,
    f"`app withdraw` exits {[run[0] for run in runs]}, and the clerk still writes: {is_in}; it says {runs[-1][2][:170]!r}",
)
