"""A sweep must not ban keys that nobody has revoked, and whose roles an honest owner gave.

The promise: a former owner's grants stay (docs/rights.md). Only a revocation with `--grants fall` bans the keys whose roles fall with
it, and a sweep gives each namespace what the catalog has (docs/rooms.md).

The steps: a founder makes its heir an admin of the app, and hands the app over. The heir grants three bidders, and revokes the founder
with `--grants fall`. The bidders go on bidding. Later the heir sells the app with `ns rotate --app`, and the buyer revokes an unrelated
key in the catalog. It passes if the bidders can still bid. With --control the founder gives the heir no role.

The cause: `Rights::banned` (crates/client/src/app/rights.rs, and app-rights.ts) spares the holder of a fallen role only while it is an
owner, and a handover does not withdraw a fallen role. So the next sync bans the heir, with its grants falling, and then bans for ever
every key that the heir has granted.
"""

from catalogkit import *

BIDDERS = ("ann", "bob", "cat")

with Network() as net:
    keys(net, "heir", "buyer", "cheat", *BIDDERS)
    house = net.create("house")
    lot = net.create("lot", "--app", "house")
    CONTROL or net.ok("app", "grant", house, "heir", "--role", "admin")
    net.ok("ns", "rotate", house, "heir", "--app")
    net.ok("app", "grant", house, *BIDDERS, "--key", "heir")
    net.ok("app", "revoke", house, "me", "--grants", "fall", "--ungranted", "--key", "heir")
    net.ok("ns", "rotate", house, "buyer", "--app", "--key", "heir")
    all(writes(net, lot, key) for key in BIDDERS) or setup_failed("the bidders cannot bid after the sale")
    code, out, why = net.text("revoke", house, "cheat", "--ungranted", "--key", "buyer")
    out_of_it = [key for key in BIDDERS if not writes(net, lot, key)]
    again = net.text("app", "grant", house, *BIDDERS, "--key", "buyer")[0]
finish(
    bool(out_of_it),
    f"revoking `cheat` exits {code} with {(out + why).strip()!r}; it has banned {out_of_it}, and a new grant exits {again}",
)
