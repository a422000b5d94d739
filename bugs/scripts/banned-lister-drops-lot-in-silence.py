"""An app's reader must give each entry after its place in a namespace that it can read, or report that it does not.

A key that owns the catalog for a while lists the house's lot, which a group and a cursor read, also after a trim of the
catalog. Bids are saved, and the house then bans that key. With --control it bans nobody.
"""

from connectorskit import *

with Network() as net:

    def consume() -> list[tuple[int, int, str]]:
        places = (("--group", "books"), ("--cursor", "places"))
        results = [net.text("pipe", "--app", "house", *flags, "--exec", "cat") for flags in places]
        return [(code, out.count("a bid"), why.strip()) for code, out, why in results]

    net.key("desk")
    house, lot = net.create("house"), net.create("lot")
    net.ok("ns", "rotate", "house", "desk")
    net.ok("grant", "lot", "desk", "--role", "admin")
    net.ok("write", house, json.dumps({"ns": lot, "name": "lot"}), "--key", "desk")
    net.ok("ns", "rotate", "house", "me", "--key", "desk")
    consume()
    net.ok("ns", "trim", "house", "--below", "5")
    save(net, "a bid", 2, "lot")
    [result[:2] for result in consume()] == [(0, 2)] * 2 or setup_failed("the lot is not read after the trim")
    save(net, "a bid", 3, "lot")
    # This home did not make the trimmed listing, so the app's ban cannot reach the lot.
    CONTROL or (net.run("app", "revoke", "house", "desk"), net.ok("revoke", "lot", "desk"))
    net.ok("read", "lot")
    results, behind = consume(), lag(net, "books").get("lag")
finish(
    any(code == 0 and count < 3 and not why for code, count, why in results),
    f"the exits, the counts of 3 bids and the warnings of the group and the cursor are {results}; the lag is {behind}",
)
