"""A former steward must not mislead a follower that has been connected to an honest node since the rotation.

`pipe --follow` starts after the rotation, runs for five seconds and is killed. n1 is then cut off, and the former steward recovers it
from an older backup while n2 and n3 go on. The job resumes through n1. With --control the follower gets SIGTERM.
"""

from decreekit import *

own_namespaces()

with Network(3, THREE, separable) as net:
    apart, *others = net.nodes
    ns = net.create("orders", "--public")
    saved = save(net, "early", 5)
    files = nightly(net, [apart])
    home, entries = shutil.copytree(net.home / "home", net.home / "reader"), net.home / "entries"
    net.ok("ns", "rotate", net.id, net.key("heir"), "--threshold", "1", "--key", "steward")
    saved |= save(net, "late", 5)
    time.sleep(2)
    job = ("pipe", ns, "--cursor", "place", "--exec", f"cat >> {entries}", "--node", apart.url, "--home", home)
    follower = net.spawn(*job, "--follow")
    wait(lambda: entries.exists() and "late 4" in entries.read_text(), 20) or setup_failed("the follower lacks entries")
    time.sleep(5)
    follower.send_signal(signal.SIGTERM if CONTROL else signal.SIGKILL)
    follower.wait()
    cut_off(net, [apart], hidden=others)
    cut_power([apart])
    power_on([apart], on_new_disks=[apart])
    must_recover(net, files, "--lost", "n2", "--lost", "n3")
    cut_off(net, [apart])
    code, _, why = net.text(*job)
    is_whole = lambda: json.loads(get(f"{others[0].url}/v1/ns/{ns}")[1]).get("last_seq") == max(saved)
    wait(is_whole, 20) or setup_failed("n2 and n3 do not serve the whole log")
finish(code == 6, f"n2 and n3 hold every entry, and the job exits {code}: {' '.join(why.split())}")
