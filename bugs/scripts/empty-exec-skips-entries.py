"""`pipe --exec "$UNSET"` must not move the cursor past entries that nothing took. With --control the command is `cat`."""

from restorekit import *

with Network() as net:
    net.create("orders")
    save(net, "saved", 20)
    runs = [net.text("pipe", "orders", "--cursor", "place", "--exec", command) for command in ("cat" * CONTROL, "cat")]
    taken = sum(out.count("\n") for _, out, _ in runs)
finish(taken < 21, f"the first run exits {runs[0][0]}, and the two runs' commands get {taken} of 21 entries")
