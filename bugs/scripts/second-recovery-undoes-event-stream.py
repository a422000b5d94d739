"""An HTTP reader that has lost nothing must go on after a recovery.

It reads a frozen namespace in era 1. A second recovery keeps every entry, and the reader asks for the next one.
With --control the owner resumes the namespace between the recoveries.
"""

from restorekit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    survivor, *lost = net.nodes
    entries = f"{survivor.url}/v1/ns/{net.create('orders', '--public')}/entries"
    save(net, "saved", 20)
    time.sleep(1)
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    recover(net, *["orders"] * CONTROL)
    seen = json.loads(get(entries)[1])
    time.sleep(1)
    cut_power(lost)
    power_on(lost, on_new_disks=lost)
    recover(net, "orders")
    now = json.loads(get(entries)[1])["entries"]
    now[:-1] == seen["entries"] or setup_failed("the second recovery lost entries")
    status, body = get(f"{entries}?from={seen['next']}&era={seen['era']}")
finish(status != 200, f"all {len(seen['entries'])} entries remain, and the reader gets {status}: {body[:200]}")
