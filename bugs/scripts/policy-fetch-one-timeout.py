"""An auction room with 200,000 granted bidders, used over a steady link of 4 Mbit/s with the default --timeout.

docs/cli.md: --timeout is "how long to wait for each answer". `read` takes longer than that in all and succeeds.
So must `export` and `revoke`, which first fetch the policy, page by page.  --control: 20,000 bidders.
"""

import stresslib
from fieldkit import *

BIDDERS, BYTES_PER_S = 20_000 if "--control" in sys.argv else 200_000, 500_000


class Downlink(Relay):
    def pump(self, source, sink, *_):
        try:
            is_down = source.getpeername()[1] in self.targets
            while data := source.recv(1 << 14):
                sink.sendall(data)
                time.sleep(len(data) / BYTES_PER_S if is_down else 0)
        except OSError:
            pass
        self.end(source, sink)


with Network() as net:
    net.create("room")
    keys = [key.hex() for key in stresslib.fresh_keys(BIDDERS)]
    (net.home / "bidders").write_text("\n".join(keys) + "\n")
    net.ok("grant", "room", "--keys-from", "bidders")
    net.ok("profile", "add", "far", "--network", net.id, "--node", Downlink(net.nodes[0].client).url, "--key", "me")
    seen = {}
    for command in (["read", "room"], ["export", "room", "--out", "room.export"], ["revoke", "room", keys[0]]):
        start = time.monotonic()
        code, _, error = net.text(*command, "--profile", "far")
        seen[command[0]] = (code, round(time.monotonic() - start), error[:60])
finish(any(code for code, *_ in seen.values()), f"exit, seconds and error: {seen}")
