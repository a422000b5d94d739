"""A caller with no key must not make `node ok-to-stop` refuse in a healthy network.

It posts a notice of stopping to n2's client port, and an operator then asks about n1. With --control nothing is posted.
"""

from contextlib import suppress

from restorekit import *

with Network() as net:
    settle(net, "at the start")
    if not CONTROL:
        with suppress(urllib.error.HTTPError):
            HTTP.open(f"{net.nodes[1].url}/v1/stopping?id=1&stopping=true", b"", 10).close()
    code, *said = net.text("node", "ok-to-stop", "n1")
finish(code != 0, f"with every node up, `ok-to-stop` exits {code}: {' '.join(' '.join(said).split())}")
