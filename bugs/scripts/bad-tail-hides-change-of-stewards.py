"""A change of stewards that lies intact behind a bad byte must be in force after the recovery.

Of two stewards, the first removes the second and revokes it, just after an operator's record. The power fails, two disks are
lost, and the third has a bad byte in that record. The first steward plans in a new home. With --control the power fails seven
seconds later, with the same bad byte.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    survivor = net.nodes[0]
    steward, former = net.ok("key", "show", "steward")[0]["key"], net.key("former")
    net.ok("ns", "rotate", net.id, steward, former, "--threshold", 1, "--key", "steward")
    files = nightly(net, [survivor])
    time.sleep(7)
    net.ok("write", net.id, "ROTTEN" + "x" * 500, "--key", "op-n2")
    net.ok("ns", "rotate", net.id, steward, "--key", "steward")
    net.ok("revoke", net.id, former, "--key", "steward")
    time.sleep(8 if CONTROL else 1)
    cut_power(net.nodes)
    for segment in survivor.folder.glob("data/journal/*.segment"):
        if (at := segment.read_bytes().find(b"ROTTEN")) >= 0:
            with segment.open("r+b") as file:
                file.seek(at + 50)
                file.write(b"y")
    files += try_backup(net, survivor, "now")
    power_on(net.nodes, on_new_disks=net.nodes)
    shutil.copytree(net.home / "home/keys", net.home / "new/keys")
    net.env["KEELWAY_HOME"] = str(net.home / "new")
    for node in net.nodes:
        net.ok("profile", "add", "main", "--network", net.id, "--node", node.url, "--key", "steward")
    net.ok("profile", "use", "main")
    code, made, why = make_plan(net, files)
    code and setup_failed(why)
    alone = carry_out(net)
    print(f"the plan needs {made['threshold']} signatures. {alone}")
    alone and (why := carry_out(net, steward="former")) and setup_failed(why)
    told = net.run("operator", "admit", net.key("friend"), "--key", "former")[1][0]
finish(
    bool(alone) or told["outcome"] == "saved", f"the revoked steward's admission of an operator is {told['outcome']}"
)
