"""One bad order must not make two groups write dead letters without end.

Promise: with --dead-letter a bad entry gets a letter, and the group goes on (docs/groups.md, G21). The documents do not
say that the dead-letter namespace must lie outside the app, and only there does `app grant` reach it.

An app has a lot and two dead-letter namespaces, one for each of two groups. Both sinks reject data that is no order.
One bad order is written. After 20 s the dead-letter logs must have stopped growing, or the workers must have refused to
start. With --control the two namespaces are outside the app.

Cause: `Group::check_dead_letter` in crates/client/src/group/mod.rs does not look at the catalog, and
`DeadLetters::record` in crates/client/src/app_reader/letters.rs guards only against the group's own letters. So each
group quotes the other's letters, which double in size with their escapes until each takes several parts.
"""

from connectorskit import *

GROUPS = ("books", "mail")
COMMAND = """! grep '"kind":"data"' | grep -qv '"data":"order '"""

with Network() as net:
    lots(net, "lot")
    for group in GROUPS:
        net.create(f"dead {group}", *([] if CONTROL else ["--app", "house"]))
    for group in GROUPS:
        start(
            net,
            "pipe",
            "--app",
            "house",
            "--group",
            group,
            "--follow",
            "--dead-letter",
            f"dead {group}",
            "--exec",
            COMMAND,
        )
    net.ok("write", "lot", "--lines", stdin="order 1\npoison\norder 2\n")
    time.sleep(20)
    before = [letter for group in GROUPS for letter in payloads(net, f"dead {group}")]
    time.sleep(10)
    after = [letter for group in GROUPS for letter in payloads(net, f"dead {group}")]
finish(
    len(after) > len(before),
    f"one bad order has made {len(before)} letters after 20 s, and {len(after)} of {sum(map(len, after)) / 1e6:.1f} MB after 30 s",
)
