"""An app over its quota cannot trim 28 MB away, since those are fewer than 64 entries. It can only drop all its data.

Promises: the cure for `over_quota` is to "trim or delete data", and in 0.6.0 nothing stops a trim (docs/limits.md).

Steps: a namespace with `--batches` holds 30 single writes of 1 MB, and no batch. The app's renewed ticket allows 10 MB.
The app trims all but the last two, which would leave it far under its limit, and writes again.
With --control the namespace has no `--batches`.

Cause: `Log::is_small_trim` (crates/log/src/cost.rs) counts entries and not the bytes that they free, and
`SmallTrims::admit` (crates/member/src/admission/trims.rs) declines each such trim at twice the limit.
"""

from decreekit import *


def use(net: Network, size: str) -> None:
    net.ok("ticket", "use", net.ok("ticket", "issue", "me", "--key", "op-n1", "--max-size", size)[0]["ticket"])


with Network(3, ()) as net:
    net.run("network", "upgrade", "--key", "steward")
    use(net, "100MB")
    net.create("snapshots")
    CONTROL or net.ok("ns", "set", "snapshots", "--batches")
    saved = [net.ok("write", "snapshots", stdin="x" * 1_000_000)[0]["seq"] for _ in range(30)]
    use(net, "10MB")
    wait(lambda: net.text("write", "snapshots", "a")[0] == 5, 20) or setup_failed("the smaller ticket does not count")
    code, out, why = net.text("ns", "trim", "snapshots", "--below", saved[-2])
    writes = wait(lambda: net.text("write", "snapshots", "b")[0] == 0, 20)
    finish(
        code != 0 or not writes,
        f"a trim of 28 MB of 30, under a ticket of 10 MB, exits {code} ({last(out + why)}); the app writes again: {writes}",
    )
