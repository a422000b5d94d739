"""A cursor from before a read's first entry can be resumed in every client, and proves what it can."""

from rig import ADAPTERS, Connect, Network, numbered


def test_a_cursor_from_before_the_first_entry(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    client.call("append", ns, data=numbered(0, 5))
    client.flush()
    network.cli("ns", "trim", ns, "--below", "4")
    cursors = {}
    for start, first in ("earliest", 4), ("last", 7), ("next", 8), (10, 10):
        client.call("open", ns, start=start, follow=True)
        cursors[first] = client.take(ns, 0)["cursor"]
    assert [len(cursor.split(":")) for cursor in cursors.values()] == [3] * 4

    others = [connect(language=language) for language in ADAPTERS]
    for _ in range(2):
        log = network.log(ns)
        for other in others:
            for first, cursor in cursors.items():
                assert other.read(ns, resume=cursor) == [entry for entry in log if entry["seq"] >= first]
        client.call("append", ns, data=numbered(0, 4))
        client.flush()
