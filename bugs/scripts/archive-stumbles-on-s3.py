"""An archiver needs no part that has gone to cold storage, stores a large part over a slow link, and stops when its
credentials expire in a follow. With --control the bucket does none of that."""

from bucketkit import *

with Network() as net:
    bucket = Bucket(net)
    net.create("lot")
    archive = ("archive", "lot", "--to", "s3://vault/lots")
    fill(net, "lot", 10, 100)
    net.ok(*archive)
    cold = [] if CONTROL else bucket.parts()
    bucket.error = lambda _, name: name in cold and (403, "InvalidObjectState")
    bucket.bytes_per_s = None if CONTROL else 300_000
    fill(net, "lot", 120, 100_000)
    code, _, why = net.text(*archive, limit=200)
    code and finish(True, f"with a cold part and a slow link it exits {code}: {why}")

    follow = net.spawn(*archive, "--follow", "--part-age", "0s", stderr=subprocess.PIPE, text=True)
    follow.stderr.readline()
    CONTROL and finish(follow.poll() is not None, "it follows")
    bucket.error = lambda *_: (400, "ExpiredToken")
    fill(net, "lot", 1, 100)
    has_ended = wait(lambda: follow.poll() is not None, 30)
    said = follow.stderr.read() if has_ended else "it goes on"
    finish("have expired" not in said, f"once the credentials have expired: {said}")
