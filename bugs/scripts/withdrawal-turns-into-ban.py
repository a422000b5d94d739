"""A key whose role is withdrawn must be able to get a role again, and its guests must stay.

The promise: a withdrawal ends the named roles, a later grant gives them back, and the rights that the key gave stand (docs/rights.md).

The steps: a founder makes `desk` an inviter of the app, and hands the app over. The heir makes `desk` an admin, and revokes the founder
with `--grants fall`, which spares `desk`. Later the heir withdraws `admin`, and then revokes an unrelated key in the catalog. It passes
if the guest of `desk` can still bid, and `desk` can be granted again. With --control the founder gives `desk` no role.

The cause: `Rights::banned` (crates/client/src/app/rights.rs, and app-rights.ts) asks whether a fallen role is covered now, not whether
it was when it fell. Once the covering role is withdrawn, any sync bans the key for ever, with its grants falling.
"""

from catalogkit import *

with Network() as net:
    keys(net, "heir", "desk", "guest", "cheat")
    house = net.create("house")
    lot = net.create("lot", "--app", "house")
    CONTROL or net.ok("app", "grant", house, "desk", "--role", "inviter")
    net.ok("ns", "rotate", house, "heir", "--app")
    net.ok("app", "grant", house, "desk", "--role", "admin", "--key", "heir")
    net.ok("app", "revoke", house, "me", "--grants", "fall", "--ungranted", "--key", "heir")
    net.ok("grant", lot, "guest", "--key", "desk")
    net.ok("app", "withdraw", house, "desk", "--role", "admin", "--key", "heir")
    writes(net, lot, "guest") or setup_failed("the guest cannot bid after the withdrawal")
    net.ok("revoke", house, "cheat", "--ungranted", "--key", "heir")
    bids_on = writes(net, lot, "guest")
    again = net.text("app", "grant", house, "desk", "--key", "heir")[0]
finish(
    not bids_on or again != 0,
    f"after `cheat` is revoked the guest {'bids' if bids_on else 'is out'}, and a grant to `desk` exits {again}",
)
