"""Programs that were given two URLs, of which one stays down, are never told that a restore has shortened a log.

The nodes advertise URLs that the clients cannot reach, and a TCP balancer stands before them. A Python and a TypeScript program follow a lot, and
the network is restored from backups that lack the last 20 bids. The follows get no error and no entry. With --control the second URL works."""

import fieldnet
from restorekit import *

keelway = python_sdk()
SCRIPT = """
try {
  for await (const entry of await client.read("lot", { follow: true })) console.log(entry.text);
} catch (error) {
  console.log("ERROR", error.code);
}
"""
init = fieldnet.Node.init
fieldnet.Node.init = lambda node, *flags: init(node, *flags, url=f"http://127.0.0.1:{free_port()}")

with Network() as net:
    net.create("lot"), net.create("other")
    balancer = lambda: Relay(*(node.client for node in net.nodes)).url
    urls = [balancer(), balancer() if CONTROL else f"http://127.0.0.1:{free_port()}"]
    [node.stop() for node in net.nodes]
    for node in net.nodes:
        shutil.copytree(node.folder / "data", node.folder / "backup")
    [node.start() for node in net.nodes]
    wait(lambda: net.run("write", "other", "x")[0] == 0, 30) or setup_failed("no quorum after the backups")

    python = keelway.connect(urls, net.id, key=own_key(net))
    got = {"python": [], "typescript": collect(node_program(net, urls, SCRIPT).stdout)}

    def follow():
        try:
            for entry in python.read("lot", follow=True):
                got["python"].append(bytes(entry.data).decode())
        except Exception as error:
            got["python"].append(f"ERROR {error!r}")

    background(follow)
    net.ok("write", "lot", "--lines", stdin="".join(f"lost {n}\n" for n in range(20)))
    wait(lambda: all("lost 19" in lines for lines in got.values()), 20) or setup_failed(f"no follow: {got}")
    put_back(net.nodes, "backup")
    recover(net, "lot", "other", flags=[f"--at={node.name}={node.url}" for node in net.nodes])
    wait(lambda: net.run("write", "lot", "new bid", "--id", "new")[0] == 0, 40) or setup_failed("the restore failed")
    silent = lambda: [name for name, lines in got.items() if lines[-1] == "lost 19"]
    wait(lambda: not silent(), 45)
    verdict = silent(), f"45 s after the restore, these follows have neither an error nor the new bid: {silent()}"
    python.close()
finish(*verdict)
