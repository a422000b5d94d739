"""After the roster is recovered, the nodes must heed its new entries, such as the `node add` of step 6.

The roster has moved to n4, n5 and n6, which are destroyed with their backups. The stewards recover it, empty, on the
founders. A new node is then added, and must come to serve. With --control a backup of the roster has survived.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    founders, site = list(net.nodes), [join(net, f"n{number}") for number in (4, 5, 6)]
    move(net, "00/0", site[:1] + founders[:2]) and move(net, "00/0", site) or setup_failed("the roster did not move")
    wait(lambda: not any(node.status()["replicas"] for node in founders), 30)
    time.sleep(5)
    files = nightly(net, site[:1] if CONTROL else [])
    cut_power(site)
    must_recover(net, files + nightly(net, founders, "now"), "--lost", "n4,n5,n6")
    ns = net.create("news", "--public", "--accept-era", "1")
    new = join(net, "n7")
    serves = wait(lambda: get(f"{new.url}/v1/ns/{ns}/entries", 5)[0] == 200, 45)
    size = net.ok("ns", "show", net.id)[0]["last_seq"]
    copies = [node.status()["roster_size"] for node in founders]
finish(
    not serves,
    f"the new node {'serves' if serves else 'serves nothing for 45 s'}. The roster has {size} entries, and its members go by copies of {copies}",
)
