"""`may-write` must not say yes of a key whose write a frozen namespace does not take.

Three nodes are recovered from copies of their folders. With --control the owner resumes the namespace first.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    net.create("orders")
    net.key("bob")
    net.ok("grant", "orders", "bob")
    copy_folders(net, "old")
    restore(net, "old", *["orders"] * CONTROL)
    answer, said, _ = net.text("may-write", "orders", "bob")
    write, *why = net.text("write", "orders", "bid", "--key", "bob", "--timeout", "5s")
    print(*why)
    net.ok("ns", "resume", "orders", "--shut")
    _, shut, _ = net.text("may-write", "orders", "bob")
finish(
    (answer == 0) != (write == 0) or "only its owners" not in shut,
    f"`may-write` says {said.strip()!r}, and the write exits {write}. Once it is shut: {shut.strip()!r}",
)
