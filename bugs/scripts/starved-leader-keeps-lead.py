"""The leader runs for 5 ms of every 100, as under a container's quota. It answers its pings in time, and 2,000 writes
come through the other two members each second. One of those should take the lead within 15 s.
With --control it is a follower that is starved."""

from sickkit import *


def starve(node):
    until = now() + SECONDS - SICK_AT
    while now() < until:
        node.child.send_signal(signal.SIGSTOP)
        time.sleep(0.095)
        node.child.send_signal(signal.SIGCONT)
        time.sleep(0.005)


with Network() as net:
    outlast_sick_member(net, Stream([net.create("auction")], 1000), starve)
