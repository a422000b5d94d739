"""A read from a number of an era that never was must fail at once, blame no node, and hold up no other call.

No recovery has happened. A caller reads from `2@2`, on the command line and through a proxy, which then writes for
another caller. With --control the number is `2@0`.
"""

from devkit import *

START, TOKEN = "2@0" if CONTROL else "2@2", "t" * 32

with Dev() as net:
    lot = net.create("lot")
    net.ok("write", lot, "bid")
    code, _, why = net.text("read", lot, "--from", START, "--timeout", "5s")
    port = free_port()
    net.env["KEELWAY_PROXY_TOKEN"] = TOKEN
    net.spawn("proxy", "--port", port, "--timeout", "5s", stdout=subprocess.DEVNULL)
    url, auth = f"http://127.0.0.1:{port}/v1/ns/{lot}/page", f"Bearer {TOKEN}"
    wait(lambda: get(url, Authorization=auth)[0] == 200, 20) or sys.exit(2)
    typo, other = get(f"{url}?from={START}", Authorization=auth), get(url, Authorization=auth)
finish(
    code == 4 or typo[0] == 504 or other[0] != 200,
    f"`read` exits {code}: {why!r}; the proxy answers {typo[0]}, and the next caller {other[0]}: {other[1][:80]}",
)
