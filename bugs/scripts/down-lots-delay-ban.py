"""A ban must reach the lots that are up without waiting for those whose committees are down.

Promise: without a majority no number is given, "and other namespaces keep working" (BRIEF.md).

An app has 50,000 granted bidders and 64 lots. Every other lot is on three nodes of their own, which are killed.
`app revoke` then bans one bidder. The last lot, which is up, must have the ban within 20 s. With --control no node is killed.
BIDDERS changes their number.

Cause: `Sweep::plan` (crates/client/src/app/sweep.rs) keeps its turn while it waits for a policy, and `Turns`
(turns.rs) lets four go at first, and four of this size. So each four lots that are down stop the whole sweep for one
`--timeout`. TypeScript's turns are let go after 3 s, but these never are.
"""

import keelway
from connectorskit import *

LOTS, BIDDERS, PATIENCE = 64, int(os.environ.get("BIDDERS", 50_000)), 20

with Network() as net:
    names = [f"lot-{at}" for at in range(LOTS)]
    for at, name in enumerate(names):
        net.create(name, "--app", "house", *["--own-committee"] * (at % 2 == 0))
    far = apart(net, names[0])
    flags = ("--to", ",".join(node.name for node in far), "--config", configs(net), "--timeout", "30s")
    move = lambda name: wait(lambda: net.text("ns", "move", name, *flags)[0] == 0, 60) or setup_failed("no move")
    for mover in [background(move, name) for name in names[2::2]]:
        mover.join()
    keys = [keelway.Key.generate().public for _ in range(BIDDERS)]
    net.ok("app", "grant", "house", "--keys-from", "-", "--timeout", "60s", stdin="\n".join(keys), limit=300)
    seen = collect(net.spawn("read", names[-1], "--follow", "--from", "next", "--json", stdout=subprocess.PIPE).stdout)
    for node in [] if CONTROL else far:
        node.stop(signal.SIGKILL)
    time.sleep(3)
    began, ban = time.monotonic(), start(net, "app", "revoke", "house", keys[0])
    is_banned = wait(lambda: seen or ban.poll() is not None, 200) and wait(lambda: seen, 1)
    took = time.monotonic() - began
    print(ban.said(), seen)
    finish(
        not is_banned or took > PATIENCE,
        f"the last lot {'had' if is_banned else 'still lacked'} the ban after {took:.0f} s",
    )
