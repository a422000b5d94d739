"""Banning one key from an app must not need gigabytes.

Promise: an auction has 200,000 bidders, and a policy may have 2,097,152 keys (docs/limits.md).

An app has 64 lots and 50,000 granted bidders. `app revoke` bans one of them, and may use 512 MiB. With --control there
are 500 bidders. BIDDERS=200000 needs 2.5 GB of disk: the command then takes 31 s and 5.4 GB, and TypeScript's
`app.revoke` had not ended after 200 s.

Cause: a sweep fetches and folds each lot's whole policy, which takes about 430 bytes a key as a `History`. The lots in
flight are limited by their count and not their size: `POLICIES_IN_FLIGHT` in crates/client/src/app/mod.rs and
crates/keelway/src/commands/app.rs, and `IN_FLIGHT` in sdk/typescript/src/app-sweep.ts.
"""

import keelway
from fieldnet import *

LOTS, MOST_MIB = 64, 512
BIDDERS = 500 if "--control" in sys.argv else int(os.environ.get("BIDDERS", 50_000))

with Network() as net:
    keys = [keelway.Key.generate().public for _ in range(BIDDERS)]
    net.ok("ns", "create", "-", "--app", "house", stdin="\n".join(f"lot-{at}" for at in range(LOTS)))
    net.ok("app", "grant", "house", "--keys-from", "-", "--timeout", "60s", stdin="\n".join(keys), limit=300)
    began, ban = time.monotonic(), net.spawn("app", "revoke", "house", keys[0], stdout=subprocess.DEVNULL)
    _, status, used = os.wait4(ban.pid, 0)
    took, mib = time.monotonic() - began, used.ru_maxrss >> 10
finish(
    status != 0 or mib > MOST_MIB,
    f"among {BIDDERS} bidders, one ban took {took:.0f} s and {mib} MiB, with status {status}",
)
