"""A following archiver with a long `--timeout` ends as its store comes back, and blames its own clock.

Promise: "A follow that has once reached the store and the network outlasts any outage of either"
(crates/archive/README.md). Its errors advise a longer time-out for slow links.

Steps: `archive --follow --timeout 30m` stores a part. The bucket answers 503 for a little over five minutes, while a
bid waits. Then it serves again, and refuses a signature that is over five minutes old, as S3 does at fifteen. Five is
the bound that object_store's `RetryConfig` names. The bid must be archived. With --control the time-out is the default.

Cause: `connect` (crates/archive/src/s3.rs) gives the user's time-out to the library as `retry_timeout`, and the library
repeats a request without signing it anew. `From<object_store::Error>` makes `RequestTimeTooSkewed` a refusal, which
never passes."""

import calendar

from bucketkit import *
from connectorskit import start

OLDEST, OUTAGE = 300, 308


class Dated(Call):
    def do_GET(self):
        signed = calendar.timegm(time.strptime(self.headers["x-amz-date"], "%Y%m%dT%H%M%SZ"))
        if is_down or time.time() - signed > OLDEST:
            self.body()
            self.fail(*((503, "ServiceUnavailable") if is_down else (403, "RequestTimeTooSkewed")))
        else:
            super().do_GET()

    do_PUT = do_GET


with Network() as net:
    bucket, is_down = Bucket(net), False
    bucket.RequestHandlerClass = Dated
    net.create("lot")
    flags = ("--to", "s3://vault/history", "--follow", "--part-age", "1s", *(() if CONTROL else ("--timeout", "30m")))
    archiver = start(net, "archive", "lot", *flags)
    wait(lambda: len(bucket.objects) == 2, 10) or give_up(f"nothing was archived: {archiver.said()}")
    is_down = True
    net.ok("write", "lot", "a bid")
    time.sleep(OUTAGE)
    is_down = False
    wait(lambda: len(bucket.parts()) > 1 or archiver.poll() is not None, 35)
    ending = archiver.said().rpartition("error: ")[2][:100]
    finish(
        archiver.poll() is not None,
        f"after {OUTAGE} s of outage the archiver "
        + (f"exits {archiver.poll()}: {ending}" if archiver.poll() else "runs on"),
    )
