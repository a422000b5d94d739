"""An operator sets `version = 1` on a member and restarts it. Two seconds later `ns move` pins a namespace to its present members.
The committee must keep to entries that all its members know. With --control the move comes 25 s later."""

from operatorkit import *

with Network(3) as net:
    held = net.nodes[2]
    net.create("lot")
    time.sleep(12)
    held.stop()
    held.config.write_text("version = 1\n" + held.config.read_text())
    held.start() or setup_failed("it did not start")
    time.sleep(25 if CONTROL else 2)
    print(net.text("ns", "move", "lot", "--to", "n1,n2,n3", "--config", configs(net)), flush=True)
    time.sleep(45)
    net.ok("write", "lot", "a bid")
    unfit, rejected = net.ok("status")[0]["unfit"], held.log().count("rejected a batch")
finish(unfit or rejected, f"45 s after the move, n3 has rejected {rejected} batches, and status says {unfit}")
