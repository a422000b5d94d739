"""Repeating `node retire NAME --wait` must not retire the replacement that has taken the name.

The operator retires n4 and adds its replacement under the same name, as docs/operators.md allows. Before it stops the old
host, it repeats the command with --wait. The replacement must still serve, since retiring is for ever. It is right for the
command to ask for a key. With --control the replacement has another name.
"""

from chorekit import *

with Network(4, THREE, repair(review_every="1s")) as net:
    net.create("orders")
    net.ok("node", "retire", "n4", "--key", "op-n4")
    new = join(net, "n5", operator="op-n4", called="n5" if CONTROL else "n4")
    said = net.text("node", "retire", "n4", "--wait", "--key", "op-n4")
    standing = next(
        (row["standing"] for row in net.run("status")[1][0]["nodes"] if row["key"] == key_of(new)), "retired"
    )
    again = net.text("node", "add", new.folder / "card.toml", "--key", "op-n4")[2]
finish(
    standing != "serving", f"the repeat gives {said}, and the replacement is {standing}. Adding it again says {again!r}"
)
