"""`recover apply` must finish when it is repeated, and not call its own half-loaded seed a reason to plan again.

The power fails while the nodes load the seed. The steward repeats `apply`, and the nodes come up five seconds later.
With --control they are up first.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    interrupt_recovery(net)
    time.sleep(7)  # A checkpoint passes, as it would in a longer load.
    cut_power(net.nodes)
    power_on(net.nodes if CONTROL else [])
    apply = net.spawn("recover", "apply", "plan", "--timeout", "30s", stderr=subprocess.PIPE, text=True)
    time.sleep(5)
    power_on([] if CONTROL else net.nodes)
    why = apply.communicate()[1].strip().rpartition("\n")[2]
finish(apply.returncode not in (0, 4), f"the repeat exits {apply.returncode}: {why}")
