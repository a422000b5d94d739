"""A token that `keelway token` has agreed to sign must let its bearer read.

Promise: a token "lets its bearer read as you, for up to an hour" (docs/rights.md), and `--expires` is "at most 1h away".

On one host, with one clock, `keelway token lot --expires 1h` signs a token, and a reader uses it at once over HTTP. That
is done ten times. With --control the token lasts 59 minutes.

Cause: `Token::run` (crates/keelway/src/commands/rights.rs) and the proxy allow exactly `TOKEN_AHEAD_MS` past the local
clock. `check_token` (crates/member/src/lead/time.rs) allows the same past the committee's time, with no slack, and that
time trails by some milliseconds even on one host. A signer whose clock is ahead is refused for that much longer.
"""

from fieldnet import *

EXPIRES = "59m" if "--control" in sys.argv else "1h"

with Network() as net:
    ns, answers = net.create("lot"), []
    for _ in range(10):
        time.sleep(0.5)
        token = net.text("token", "lot", "--expires", EXPIRES)[1].strip()
        answers.append(get(f"{net.nodes[1].url}/v1/ns/{ns}/entries?token={token}"))
refused = [json.loads(body)["code"] for status, body in answers if status != 200]
finish(bool(refused), f"{len(refused)} of 10 new tokens of {EXPIRES} were turned away {sorted(set(refused))}")
