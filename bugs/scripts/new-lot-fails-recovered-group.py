"""A lot that is first made after a recovery must not fail a group, which has lost nothing of it.

A group runs, and the nodes are copied and restored. All is resumed, and the app creates a lot under a new name.
With --control the group has had a seek before that.
"""

from connectorskit import *

with Network() as net:
    (old,) = lots(net, "old")
    pipe = ("pipe", "--app", "house", "--group", "mail")
    net.ok(*pipe, "--exec", "cat >> sink")
    group = lag(net, "mail")["group"]
    time.sleep(1)
    copy_folders(net, "copy")
    restore(net, "copy", group)
    net.ok("ns", "resume", "house", "--app")
    CONTROL and net.ok(*pipe, "--seek", f"{old}:1")
    (new,) = lots(net, "new")
    why = net.text(*pipe, "--exec", "cat >> sink")[2]
finish(new in why, f"the run {'reports' if new in why else 'does not report'} the new lot")
