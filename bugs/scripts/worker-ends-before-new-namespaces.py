"""A worker without --follow must end only once its group has dealt with all that there was when it started.

One worker is busy with a batch while 40 namespaces are created, and a second then starts.
With --control the first has ended by then.
"""

from restorekit import *

with Network() as net:
    net.create("orders", "--app", "shop")
    pipe = ("pipe", "--app", "shop", "--group", "books")
    first = net.spawn(*pipe, "--exec", "touch busy; sleep 3")
    wait((net.home / "busy").exists, 20) or setup_failed("the first worker got no batch")
    if CONTROL:
        first.wait()
    net.ok("ns", "create", "-", "--app", "shop", stdin="".join(f"lot {number}\n" for number in range(40)))
    codes = [net.text(*pipe, "--exec", "true")[0], first.wait()]
    behind = len(net.ok(*pipe, "--lag")[0]["behind"])
finish(behind > 0 and codes == [0, 0], f"the workers exit {codes}, and {behind} of the 40 namespaces are unread")
