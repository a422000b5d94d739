"""A key that may only read adds 16,384 items and 540 KB to a policy by leaving, so 127 such keys fill it for ever.

Promise: a policy holds 2,097,152 keys and entries before grants get `over_quota` (docs/limits.md), readers cannot write
(docs/rights.md), and what a bidder adds is bounded by the namespace's limits (docs/rooms.md).

Steps: a lot has `--withdrawals`, a `max_payload` of 100 bytes, an admin and 130 readers. Each reader leaves, with its own
key listed 16,384 times. The node may refuse that. The admin then grants 16,384 new bidders, so that the policy has
fewer than 17,000 keys and 140 entries. With --control each reader lists its key once.

Cause: crates/log/src/rights.rs, `rule_on_change`, lets a `Withdraw` list its signer any number of times, and `change_fits`
(crates/format/src/write.rs) does not ask for different keys. `named_items` (crates/log/src/cost.rs) counts each copy, and
per-key limits spare changes of policy. No trim drops the 70 MB, which every client that reads the policy must fetch.
"""

from rightskit import *

READERS, COPIES = 130, 1 if CONTROL else 16384

with Network() as net:
    node, owner, admin, readers = net.nodes[0], net.owner, Key(), [Key() for _ in range(READERS)]
    lot = net.create("lot")
    net.ok("ns", "set", "lot", "--withdrawals", "--max-payload", "100B")
    for role, keys in (("admin", [admin]), ("reader", readers)):
        assert (
            post(node, lot, signed(lot, [owner], grant_role(role, [key.public for key in keys])))["outcome"] == "saved"
        )
    left = 0
    for key in readers:
        leave = b"\2\x12" + u32(1) + b"\0" + key_list([key.public] * COPIES) + b"\0"
        left += post(node, lot, signed(lot, [key], leave)).get("outcome") == "saved"
    answer = post(node, lot, signed(lot, [admin], grant_role("writer", fresh_keys(16_384))))
    if answer.get("outcome") != "saved" and answer.get("code") != "over_quota":
        raise RuntimeError(answer)
    done(
        answer["outcome"] != "saved",
        f"after {left} readers left, each naming its key {COPIES} time(s), an admin's grant of 16,384 keys is "
        f"{answer['outcome']} {answer.get('code') or ''}",
    )
