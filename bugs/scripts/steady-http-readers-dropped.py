"""300 callers read a 16 MiB namespace over HTTP from one node, each steadily at 2 MB/s, following `next`. None ever stalls.
In the control there are 20. --sse reads event streams."""

from operatorkit import *
import collections, http.client

READERS, RATE, SIZE, COUNT = (
    int(os.environ.get("READERS", 20 if CONTROL else 300)),
    float(os.environ.get("RATE", 2e6)),
    4000,
    4194,
)


def take(answer):
    tail = b""
    while part := answer.read(65536):
        tail = (tail + part)[-200:]
        time.sleep(len(part) / RATE)
    if answer.length:
        raise http.client.IncompleteRead(b"")
    return tail


def reader(port, ns, ends):
    link, place = http.client.HTTPConnection("127.0.0.1", port, timeout=90), 1
    try:
        if "--sse" in sys.argv:
            link.request("GET", f"/v1/ns/{ns}/entries?to={COUNT}", headers={"Accept": "text/event-stream"})
            take(link.getresponse())
        else:
            while place <= COUNT:
                link.request("GET", f"/v1/ns/{ns}/entries?from={place}&limit=10000")
                if (answer := link.getresponse()).status != 200:
                    return ends.append(f"status {answer.status}")
                place = int(take(answer).rpartition(b'"next":')[2].split(b",")[0])
        ends.append("read all")
    except http.client.RemoteDisconnected:
        ends.append("cut before any byte of the answer")
    except (OSError, http.client.HTTPException):
        ends.append("cut while reading")


with Network() as net:
    ns, ends = net.create("big", "--public"), []
    net.ok("write", "big", "--lines", stdin=("x" * SIZE + "\n") * COUNT)
    for thread in [background(reader, net.nodes[0].client, ns, ends) for _ in range(READERS)]:
        thread.join()
finish(set(ends) != {"read all"}, f"of {READERS} readers that never stall: {dict(collections.Counter(ends))}")
