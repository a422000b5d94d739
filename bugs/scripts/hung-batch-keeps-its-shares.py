"""An order on which a command hangs must hold up only its own namespace.

A following worker's command never ends for one order. A good order in another lot must be handled within 60 s, which is
30 leases. With --control the command runs under `timeout`.
"""

from connectorskit import *

COMMAND = f"cat > batch; if grep -q poison batch; then touch hung; {'timeout 1 ' * CONTROL}sleep 1d; else cat batch >> sink; fi"

with Network() as net:
    lots(net, "first", "second")
    net.create("dead")
    flags = ("--group", "mail", "--follow", "--lease", "2s", "--dead-letter", "dead", "--exec", COMMAND)
    start(net, "pipe", "--app", "house", *flags)
    net.ok("write", "first", "poison")
    wait((net.home / "hung").exists, 30) or setup_failed("the command did not get the order")
    net.ok("write", "second", "good")
    is_handled = wait(lambda: data_in(net.home / "sink") == ["good"], 60)
finish(not is_handled, f"the other lot's order was {'' if is_handled else 'not '}handled")
