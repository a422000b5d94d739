"""Closing a Python client must end its follows with no error, also those of `read_app` and `join`.

Each follow waits in a thread of its own while the main thread closes the client.
With --control the follows are of `read`.
"""

from connectorskit import *

keelway = python_sdk()
with Network() as net:
    lots(net, "a", "b")
    client = keelway.connect([node.url for node in net.nodes], net.id, key=own_key(net))
    if CONTROL:
        follows = {"one": client.read("a", follow=True), "list": client.read(["a", "b"], follow=True)}
    else:
        follows = {
            "read_app": client.read_app("house", follow=True),
            "join": client.join("g", app="house", follow=True),
        }
    ends = dict.fromkeys(follows, "still waits")

    def follow(name):
        try:
            list(follows[name])
            ends[name] = "ended"
        except Exception as error:
            ends[name] = f"raised {error!r}"

    threads = [background(follow, name) for name in follows]
    time.sleep(2)
    client.close()
    for thread in threads:
        thread.join(20)
finish(set(ends.values()) != {"ended"}, ", and ".join(f"`{name}` {end}" for name, end in ends.items()))
