"""ONE keyless connection holds the 65,536 follows that it may, all of one public namespace. Then that committee's leader is stopped in the ordinary way.

The node that holds the connection must go on serving everybody else. Another caller asks it for /readyz and a head throughout.
--expiry: no node is stopped. The follows are a reader's, of a private namespace, and their token expires.
--control: the same, with 100 follows.  FOLLOWS=N sets the number.
"""

from stresslib import *

COUNT = 100 if "--control" in sys.argv else int(os.environ.get("FOLLOWS", 65_536))
EXPIRY, WATCH_S, ALLOWED_S = "--expiry" in sys.argv, 40, 10
try:
    with Network() as net:
        ns, other = net.create("feed", *([] if EXPIRY else ["--public"])), net.create("other", "--public")
        leader, node, third = net.roles(ns)
        link = Socket(node.port)
        link.s.settimeout(None)
        heard, token, expires = [0], net.owner.token(ns, 20) if EXPIRY else None, now() + 21

        def take():
            try:
                while True:
                    heard[0] += len(link.message())
            except (OSError, ValueError):
                pass

        threading.Thread(target=take, daemon=True).start()
        for first in range(0, COUNT, 512):
            link.send(b"".join(query(tag, ns, b"\1", token) for tag in range(first, min(first + 512, COUNT))))
            time.sleep(0.02)
        time.sleep(3)
        http = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def serves():
            try:
                return http.open(f"{node.url}/v1/ns/{other.hex()}/head?timeout=1s", timeout=2).status == 200
            except OSError:
                return False

        if not serves() or heard[0] < 200 * COUNT:
            raise RuntimeError("the follows were not granted")
        if EXPIRY:
            time.sleep(max(0, expires - now()))
            net.ok("write", "feed", "x", "--node", leader.url)
        else:
            leader.stop(signal.SIGTERM)
        start = last = now()
        longest, code = 0, None
        while now() < start + WATCH_S and not (last > start + 5 and now() < last + 1):
            if serves():
                longest, last = max(longest, now() - last), now()
            elif code is None and now() > last + 3:
                code = net.run("write", "other", "x", "--node", third.url, "--timeout", "5s")[0]
            time.sleep(0.1)
        longest = max(longest, now() - last)
except (RuntimeError, OSError) as error:
    print(f"setup failed: {error}")
    sys.exit(2)
stands = longest > ALLOWED_S
finish(
    stands,
    f"{'FAULT' if stands else 'ok'}: {COUNT} follows on one connection; after {'the token expired' if EXPIRY else 'the SIGTERM'} that node answered nobody for {longest:.1f} s"
    f" (watched for up to {WATCH_S}); a write to another namespace through the third node meanwhile: exit {code}",
)
