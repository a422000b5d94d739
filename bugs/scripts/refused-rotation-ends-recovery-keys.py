"""A rotation that is refused, and says that "the catalog is left as it was", must leave the app its recovery keys.

The promise: the keys that `--recovery` names take over with `ns recover` (docs/rights.md), and the command's own message.

The steps: an app has a recovery key. Its owner runs `ns rotate --app` with a key that the app has banned, which hands nothing
over. The owner's key is then lost, and the recovery key must take the app. --control leaves out the rotation.

The cause: `App::hand_over` (crates/client/src/app/handover.rs, and app-handover.ts) clears the catalog's commitment first, and
`handing_over` each lot's, before anything has checked that the new owners can be named. Nothing puts them back.
"""

from catalogkit import *

with Network() as net:
    keys(net, "heir", "banned")
    net.create("house", "--recovery", "heir")
    lot = net.create("lot", "--app", "house")
    net.ok("app", "revoke", "house", "banned", "--ungranted")
    code, _, why = (None, "", "") if CONTROL else net.text("ns", "rotate", "house", "banned", "--app")
    writes(net, lot, "me") or setup_failed("the lot has changed hands")
    takes = answered(net, "ns", "recover", "house", "heir", "--app", "--key", "heir")
finish(
    not takes,
    f"the rotation exits {code}, and says that the catalog is as it was: {'left as it was' in why}; the recovery key takes over: {takes}",
)
