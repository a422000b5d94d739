"""A payload that is not in the log must not be told `saved`.

Promises: an ID with another payload is a `conflict` (docs/concepts.md, W2), and a gathered write behaves as a single one.

A plain `writer` ships lines, and then retries under one line's printed ID with other text, as a program does
whose input has changed. A single write is refused. With --control the lot takes no batches, so nothing is gathered.

Cause: `Client::settle_gathered` in crates/client/src/gathered.rs answers `saved` from the batch's span alone when the
key cannot read the entry. 0.6.0 said `not_yet` there.
"""

from connectorskit import *

with Network() as net:
    shipper, lot = net.key("shipper"), net.create("lot", *(() if CONTROL else ("--batches",)))
    net.ok("grant", lot, shipper, "--role", "writer")
    told = net.ok("write", lot, "--lines", "--key", "shipper", stdin="".join(f"order {n}\n" for n in range(20_000)))
    line = told[-1] if CONTROL else next((one for one in told if one["id"].endswith("+1")), None)
    line or setup_failed("nothing was gathered")
    answer = net.run("write", lot, "order 20000", "--id", line["id"], "--key", "shipper")[1][0]
    stored = net.ok("read", lot, "--from", line["seq"], "--to", line["seq"])[0]["data"]
finish(
    answer["outcome"] == "saved", f"'order 20000' is {answer['outcome']} ({answer['seq']}), and the log has {stored!r}"
)
