"""An `app withdraw` that exits 0 must have taken the roles in every lot (docs/rights.md, Withdrawal; docs/rooms.md, Apps).

Before a handover, an app's owner withdraws a friend's roles in one lot with TypeScript's `change`, whose `copyOf` names
an entry far past the catalog's end. It makes the friend an admin there, and hands the app over. The new owner runs
`app withdraw` and `app sync`. The friend must then not write, unless one of those has failed. --control leaves `copyOf` out.

Cause: `Rights::copies` (crates/client/src/app/withdrawals.rs, and `copiesIn` in app-withdrawals.ts) believes the `copy_of` of
any key that owned the lot then, even if the catalog, read afresh, has no such entry. So `missing_withdrawals` takes every
later withdrawal for copied, and the sweep prints the old entry as `saved`.
"""

from catalogkit import *

with Network() as net:
    friend, _ = keys(net, "friend", "buyer")
    house, lot = net.create("house"), net.create("lot", "--app", "house")
    original = None if CONTROL else {"kind": "app", "app": house, "era": 0, "seq": 10**12}
    change = {
        "kind": "withdraw",
        "roles": ["reader", "writer", "inviter", "admin"],
        "keys": [friend],
        "copyOf": original,
    }
    typescript(net, f'client.change("{lot}", {json.dumps(change)}, {{ key }})')
    net.ok("grant", lot, "friend", "--role", "admin")
    net.ok("ns", "rotate", house, "buyer", "--app")
    codes = [net.text("app", *args, "--key", "buyer")[0] for args in (("withdraw", house, "friend"), ("sync", house))]
    has_written = writes(net, lot, "friend")
finish(
    has_written and codes[0] == 0,
    f"`app withdraw` exits {codes[0]} and `app sync` {codes[1]}; the withdrawn admin's write is "
    f"{'saved' if has_written else 'turned away'}",
)
