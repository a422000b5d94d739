"""A node that has stopped over damage starts again on the same folder, and every check calls it healthy.

One byte of an old entry is changed on n1's disk. A read finds it, and n1 exits 1. It is then started again, as `Restart=always` in
deploy/keelway.service does after a second. With --control no byte is changed.
"""

from quorumkit import *
import keelway

with cluster(3, "balance = false") as net:
    ns, node = net.create("orders"), net.nodes[0]
    with keelway.connect(
        [one.url for one in net.nodes], net.id, key=keelway.Key.load(net.home / "home/keys/me.key")
    ) as client:
        seqs = [client.write(ns, f"NEEDLE{i:03}" + "x" * 1000).seq for i in range(200)]
    time.sleep(1)
    node.stop(), need(node.start(), "a restart"), time.sleep(1), node.stop()
    path, at = need(
        [
            (path, at)
            for path in (node.folder / "data/journal").glob("*.segment")
            if (at := path.read_bytes().find(b"NEEDLE020")) >= 0
        ],
        "the entry",
    )[0]
    if not CONTROL:
        with open(path, "r+b") as file:
            file.seek(at), file.write(b"X")
    need(node.start(), "n1 starts, since a start does not read old entries")
    stops, healthy = 0, 0
    for _ in range(3):
        need(lead(net, "00/0", node), "n1 leads")
        code, lines, _ = net.run("read", ns, "--node", node.url)
        need(
            code == 0 and any(line.get("data", "").startswith("NEEDLE020") for line in lines),
            "the read is served rightly",
        )
        if not wait(lambda: not node.alive(), 2):
            break
        need("damaged" in node.log().splitlines()[-1], "n1 stops over the damage")
        stops += 1
        if not node.start():
            break
        time.sleep(3)
        codes = [
            net.text(*args)[0]
            for args in (("node", "doctor", "--config", node.config), ("status",), ("node", "ok-to-stop", "n2"))
        ]
        print(
            "after the restart doctor, status and `ok-to-stop n2` exit",
            codes,
            "and /readyz is",
            get(node.url + "/readyz")[0],
        )
        healthy += not any(codes)
finish(
    bool(healthy),
    f"n1 stopped over damage {stops} times, and {healthy} times started again on that folder and passed every check",
)
