"""A steward whose key has been rotated out must not make a reader undo saved entries.

n1 is cut off and starts on a new disk. The former steward recovers it from a backup from before the rotation, while n2 and n3
go on. A reader resumes from its cursor through n1. With --control the former steward signs nothing.
"""

from decreekit import *

own_namespaces()

with Network(3, THREE, separable) as net:
    apart, *others = net.nodes
    ns = net.create("orders", "--public")
    saved = save(net, "early", 5)
    files = nightly(net, [apart])
    net.ok("ns", "rotate", net.id, net.key("heir"), "--threshold", "1", "--key", "steward")
    saved |= save(net, "late", 5)
    home = shutil.copytree(net.home / "home", net.home / "reader")

    def read() -> tuple[int, str]:
        with open(net.home / "entries", "a") as out:
            flags = ("--cursor", "place", "--node", apart.url, "--home", home)
            reader = net.spawn("read", ns, *flags, stdout=out, stderr=subprocess.PIPE, text=True)
        why = reader.communicate(timeout=60)[1]
        return reader.returncode, why

    read()[0] and setup_failed("the first read failed")
    cut_off(net, [apart], hidden=others)
    cut_power([apart])
    power_on([apart], on_new_disks=[apart])
    CONTROL or must_recover(net, files, "--lost", "n2", "--lost", "n3")
    cut_off(net, [apart])
    code, why = read()
    is_whole = lambda: json.loads(get(f"{others[0].url}/v1/ns/{ns}")[1]).get("last_seq") == max(saved)
    wait(is_whole, 20) or setup_failed("n2 and n3 do not serve the whole log")
finish(code == 6, f"n2 and n3 hold every entry, and the reader exits {code}: {' '.join(why.split())}")
