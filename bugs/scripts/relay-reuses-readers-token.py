"""A relay through which a client has read a private namespace must not be able to read later entries by itself.

The owner reads once through a relay, and ends. Another entry is saved, not through the relay, which then shows the token of
that read to another node. With --control the relay asks without the token.
"""

import base64

from closingkit import *

with Network() as net:
    ns, tokens = net.create("orders"), []

    def note_token(message):
        tokens.extend(rest[1:106] for rest in message.split(bytes.fromhex(ns))[1:] if rest[:1] == b"\1" and rest[106:])

    relay = before(net.nodes[0], note_token, None)
    net.ok("profile", "add", "relayed", "--network", net.id, "--node", relay, "--key", "me")
    net.ok("read", ns, "--profile", "relayed")
    tokens or setup_failed("no token passed the relay")
    save(net, "a later secret", 1)
    token = base64.urlsafe_b64encode(tokens[0]).decode()
    len(token) == len(net.text("token", ns)[1].strip()) or setup_failed("tokens have another form")
    headers = {} if CONTROL else {"Authorization": f"Bearer {token}"}
    status, body = get(f"{net.nodes[1].url}/v1/ns/{ns}/entries?from=2", **headers)
finish(status == 200, f"the relay's own read at another node gets {status}: {' '.join(body.split())}")
