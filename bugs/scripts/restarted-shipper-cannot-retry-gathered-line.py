"""A saved line that is sent again under its printed ID must get its first number (W1), also from a new process.

A plain `writer` ships lines, and a second command retries one of them unchanged. With --control the lot takes no batches,
so nothing is gathered.

Cause: the committee does not know a batch's single payloads, and the key may not read the entry. So
`Client::settle_gathered` in crates/client/src/gathered.rs has nothing to compare the retry with.
"""

from connectorskit import *

with Network() as net:
    shipper, lot = net.key("shipper"), net.create("lot", *(() if CONTROL else ("--batches",)))
    net.ok("grant", lot, shipper, "--role", "writer")
    orders = [f"order {number}" for number in range(20_000)]
    told = net.ok("write", lot, "--lines", "--key", "shipper", stdin="".join(f"{one}\n" for one in orders))
    fitting = [(order, one) for order, one in zip(orders, told) if CONTROL or one["id"].endswith("+1")]
    order, line = fitting[-1] if fitting else setup_failed("nothing was gathered")
    answer = net.run("write", lot, order, "--id", line["id"], "--key", "shipper")[1][0]
finish(answer["seq"] != line["seq"], f"entry {line['seq']} is retried, and is told {answer['reason'] or answer['seq']}")
