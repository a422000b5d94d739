"""A mall's app has an inviter, and lists the catalog of a shop. A seller may write and read that catalog, so its
`ns create --app` must succeed, also if the shop has no lot yet.

--control gives the mall no inviter.
"""

from catalogkit import *

with Network() as net:
    keys(net, "desk", "seller")
    shop = net.create("shop", "--app", "mall")
    net.ok("app", "grant", "mall", "desk", "--role", "reader" if CONTROL else "inviter")
    net.ok("grant", shop, "seller", "--role", "reader,writer")
    for _ in range(2):
        code, out, why = net.text("ns", "create", "lot", "--app", shop, "--key", "seller")
    count = len(listed(net, shop))
finish(
    code != 0 or count != 1, f"the seller's creation exits {code} with {out + why!r}, and the shop lists {count} lots"
)
