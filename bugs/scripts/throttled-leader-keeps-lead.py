"""The leader's link is throttled to 10 Mbit/s, as when a cloud machine's burst allowance ends. The other two members are
well, and 100 writes of 10 kB come through them each second. One of those should take the lead, so that waits are normal
again within 15 s. With --control it is a follower's link that is throttled."""

from sickkit import *

with Network() as net:
    outlast_sick_member(net, Stream([net.create("auction")], 50, 10_000), lambda node: shape({node: 10}))
