"""Two containers share a folder. One holds the lock through a slow flush, and renews its claim. The other's look at that claim waits 6 s for its
turn, and it takes the claim for dead. Its saved place is then erased, and after a restart it skips a bid. With --control its look is prompt."""

from containerkit import *

with Network() as net:
    holder, busy = Saver(net, "lot1"), Saver(net, "lot2")
    disk = holder.save_until_flush()
    (claim,) = net.home.glob("store/*.lock/*")
    look = None if CONTROL else busy.slow("statx", "delay_enter=6000000", "-P", claim)
    busy.save()
    wait(busy.has_saved, 25)
    print(f"the second {'took' if busy.has_saved() else 'waited for'} the lock")
    disk.terminate(), look and look.terminate()
    verdict = judge(net, [holder, busy])
finish(*verdict)
