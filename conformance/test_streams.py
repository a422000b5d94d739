"""An event stream is a cursor for browsers, and keeps the same rules."""

from http.client import HTTPConnection
from urllib.parse import urlsplit

from rig import Network


def test_a_stream_names_no_place_that_the_log_has_not_reached(network: Network) -> None:
    ns = network.cli("ns", "create", "room", "--public")[0]["ns"]
    size = len(network.log(ns))
    for start, opening in (size + 1, b"id: %d\n" % size), (size + 2, b":\n"):
        node = HTTPConnection(urlsplit(network.urls[0]).netloc, timeout=30)
        node.request("GET", f"/v1/ns/{ns}/entries?from={start}", headers={"Accept": "text/event-stream"})
        assert node.getresponse().readline() == opening
        node.close()
