"""A client with three honest URLs must go on after a recovery that lost the network's first change of stewards.

The stewards change after the backup, and a Python follower and a home folder hear of it. Every disk is lost, and the backup's
steward recovers. With --control the backup also holds the naming of a recovery key, which counts as a rotation.
"""

from closingkit import *

with Network(*THREE) as net:
    ns = net.create("orders", "--public")
    save(net, "old", 3)
    CONTROL and net.ok("ns", "set", net.id, "--recovery", net.key("spare"), "--key", "steward")
    backup = take_backup(net, "night", ns, net.id)
    net.ok("ns", "rotate", net.id, net.key("heir"), "--key", "steward")
    time.sleep(2)
    urls = [node.url for node in net.nodes]
    home = shutil.copytree(net.home / "home", net.home / "reader")
    read = ("read", ns, "--home", home, "--timeout", "20s")
    net.ok(*read)
    follower = python_program(net, urls, f"for entry in client.read({ns!r}, follow=True): print(entry.seq)")
    given = collect(follower.stdout)
    wait(lambda: len(given) == 5, 20) or setup_failed("the follower lacks entries")
    recover_from(net, backup, ns)
    last = max(save(net, "new", 3))
    code, _, why = net.text(*read)
    has_all = wait(lambda: str(last) in given, 20)
    state = f"{'waits' if follower.poll() is None else 'has ended'} at entry {given[-1]} of {last}"
finish(code != 0 or not has_all, f"the follower {state}, and `read` exits {code}: {' '.join(why.split())}")
