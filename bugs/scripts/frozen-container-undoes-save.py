"""Two containers share a folder. One is frozen in the middle of a save, and the other takes the lock after 5 s and saves. The first goes on, and
erases the second's place, which after a restart skips a bid. With --control the first is only slow."""

from containerkit import *

with Network() as net:
    frozen, other = Saver(net, "lot1"), Saver(net, "lot2")
    disk = frozen.save_until_flush()
    CONTROL or os.kill(frozen.pid, signal.SIGSTOP)
    other.save()
    wait(other.has_saved, 15) or CONTROL or setup_failed("the second did not take the lock")
    disk.terminate(), disk.wait()
    os.kill(frozen.pid, signal.SIGCONT)
    verdict = judge(net, [frozen, other])
finish(*verdict)
