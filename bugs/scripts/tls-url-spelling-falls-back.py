"""A Python (or Rust) client that is given only TLS URLs moves to a clear-text one from the roster, if one of its URLs has a
space before it, as `"a, b".split(",")` leaves, or is written `HTTPS://`. --control gives the same URLs in their plain spelling."""

import keelway
from recordkit import *


def scene(net):
    nodes = net.found(5, 5)  # The roster lists http:// URLs, and every node takes TLS on the same port.
    key, tls = (
        keelway.Key.load(net.folder / "home/keys/steward.key"),
        [f"https://127.0.0.1:{node.port}#{node.key}" for node in nodes],
    )
    lists = {
        "a space": f"{tls[0]}, {tls[1]}".split(","),
        "capitals": [url.replace("https", "HTTPS") for url in tls[:2]],
    }
    clients = {
        name: keelway.connect(tls[:2] if CONTROL else urls, net.id, key=key, timeout=8) for name, urls in lists.items()
    }
    ns = clients["a space"].create("private")
    net.place(ns, nodes)
    for client in clients.values():
        client.dial_leader(ns)  # Learns the members now. A client that only waits learns them within five minutes.
    nodes[0].stop(), nodes[1].stop()
    used = {}
    for name, client in clients.items():
        try:
            used[name] = f"saved at {client.write(ns, 'a secret bid').seq} through {client.url}"
        except keelway.Unknown:
            used[name] = "unknown"
    return any(
        "http://" in text for text in used.values()
    ), f"with their own nodes down, clients that were given only TLS URLs: {used}"


main(scene)
