"""A new Python client on a link of 10 Mbit/s has 30 reads of two entries of 1 MB, in a lot that has its own committee. All of them time out.
The charter that the first page needs waits behind the other pages. With --control the client first asks for the lot's head, and so knows it.
"""

from hostkit import *

READS = 30
keelway, ends = python_sdk(), []

with Network() as net:
    net.create("lot", "--own-committee")
    net.ok("write", "lot", "--lines", stdin="".join(os.urandom(500_000).hex() + "\n" for _ in range(2)))
    sh(
        "tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 1514"
    )
    sh("iptables -t mangle -A OUTPUT -p tcp --sport 7400 -j CLASSIFY --set-class 1:1")
    client, began = keelway.connect([net.nodes[0].url], net.id, key=own_key(net)), time.monotonic()
    if CONTROL:
        client.head("lot")

    def read():
        try:
            ends.append(list(client.read("lot", 3)) and "whole")
        except keelway.ReadError as error:
            ends.append(type(error).__name__)

    for thread in [background(read) for _ in range(READS)]:
        thread.join()
    took = time.monotonic() - began
failed = [end for end in ends if end != "whole"]
finish(failed, f"{len(failed)} of {READS} reads failed in {took:.0f} s {set(failed) or ''}")
