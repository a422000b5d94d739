"""`fate --signer` exits 5, "not so far", for a saved write that is still in the log, if a trim passes its search.

The owner trims 20 MB of old entries while `fate` reads them over a link of 4 MB/s. With --control nothing is trimmed."""

from operatorkit import *

keelway = python_sdk()


class Thin(Relay):
    def pump(self, source, sink, address, rate):
        super().pump(source, sink, address, 4 << 20)


with Network() as net, keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
    client.create("lot")
    with client.writer("lot") as writer:
        for _ in range(2000):
            writer.write(bytes(10_000))
    bid = client.write("lot", "the bid")
    link = Thin(net.nodes[0].client)
    fate = net.spawn(
        "fate",
        "lot",
        "--id",
        bid.id,
        "--signer",
        "me",
        "--node",
        link.url,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    time.sleep(1.5)
    CONTROL or client.trim("lot", bid.seq - 10)
    said = fate.communicate()[0].strip()
    payloads(net, "lot")[-1] == "the bid" or setup_failed("the bid is gone")
finish(fate.returncode not in (0, 4), f"the bid is saved at {bid.seq}, and `fate` exits {fate.returncode}: {said}")
