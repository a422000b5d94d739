"""Sixteen keyless connections open all the follows that each may, on one public namespace, and then sit idle.

A newcomer to that node, with nothing open, must still be able to follow ANOTHER namespace (docs/limits.md keeps the last quarter for it).
--control: eight such connections.
"""

from stresslib import *

LINKS, EACH = 8 if "--control" in sys.argv else 16, 65_536
try:
    with Network() as net:
        flooded, other = net.create("flooded", "--public"), net.create("other", "--public")
        node, links = net.roles(flooded)[1], []
        http = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def status(parameters, **headers):
            try:
                with http.open(
                    urllib.request.Request(f"{node.url}/v1/ns/{other.hex()}/entries?{parameters}", headers=headers),
                    timeout=30,
                ) as answer:
                    return answer.status
            except urllib.error.HTTPError as error:
                return f"{error.code} {json.load(error)['code']}"

        def take(link):
            try:
                while True:
                    link.message()
            except (OSError, ValueError):
                pass

        if status("from=1", Accept="text/event-stream") != 200:
            raise RuntimeError("no stream before the flood")
        for _ in range(LINKS):
            links.append(link := Socket(node.port))
            link.s.settimeout(None)
            threading.Thread(target=take, args=(link,), daemon=True).start()
            for first in range(0, EACH, 1024):
                link.send(b"".join(query(tag, flooded, b"\1") for tag in range(first, first + 1024)))
                time.sleep(0.03)
        time.sleep(10)
        seen = {
            "event stream": status("from=1", Accept="text/event-stream"),
            "long poll": status("from=1&wait=1s"),
            "plain range": status("from=1"),
        }
except (RuntimeError, OSError) as error:
    print(f"setup failed: {error}")
    sys.exit(2)
stands = set(seen.values()) != {200}
finish(
    stands,
    f"{'FAULT' if stands else 'ok'}: {LINKS} idle keyless connections follow one namespace; a newcomer who reads another gets {seen}",
)
