"""A lot has a bid, and then gets its closing time and its first extension. Once `close_at` has passed, TypeScript's `closing`
must agree with the committee on whether the lot takes bids, whichever way the committee counts that first bid.
A lot with no extension must be shown as closed.

--control sets the extension before the bid.
"""

from catalogkit import *

with Network() as net:
    net.create("lot", *["--extend", "10m"] * CONTROL)
    net.ok("write", "lot", "the opening bid")
    net.ok("ns", "set", "lot", "--close-at", "3s", "--extend", "10m")
    net.create("plain", "--close-at", "3s")
    time.sleep(5)
    is_closed = lambda: (
        typescript(net, 'client.closing("plain").next().then(({ value }) => value.closed)') == [True, True]
    )
    wait(is_closed, 15) or finish(True, "TypeScript does not show a lot with no extension as closed")
    resolved, state = typescript(net, 'client.closing("lot").next().then(({ value }) => value)')
    resolved or setup_failed(state)
    is_open = writes(net, "lot", "me")
ahead = state["closesAt"] and round(state["closesAt"] / 1000 - time.time())
finish(
    state["closed"] is not (not is_open),
    f"TypeScript says closed: {state['closed']}, at {ahead} s from now; a bid is saved: {is_open}",
)
