"""When a leader's host goes away, the living majority must elect another, however far apart they are.

Three members are 300 ms from each other: their packets pass through a tun device that only delays them. The leader is
killed, and its route is withdrawn, so that dials to it fail at once. With --control the route stays.
"""

import fcntl
import heapq
import select
import struct

from hostkit import *

ROUND_TRIP_S = 0.3


def carry(tun):
    """Node N sends from 10.8.0.N to 10.9.0.M. Swapping the 8 and the 9 delivers that, and changes no checksum."""
    waiting, count = [], 0
    while True:
        if select.select([tun], [], [], max(0, waiting[0][0] - time.monotonic()) if waiting else 1)[0]:
            packet = bytearray(os.read(tun, 2048))
            if packet[0] >> 4 == 4:
                packet[13], packet[17], count = packet[17], packet[13], count + 1
                heapq.heappush(waiting, (time.monotonic() + ROUND_TRIP_S / 2, count, packet))
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(tun, heapq.heappop(waiting)[2])


tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
sh(
    "ip link set far up && ip route add 10.9.0.0/24 dev far && for n in 1 2 3; do ip address add 10.8.0.$n/32 dev lo; done"
)
background(carry, tun)
Host.subnet, Host.peer_name = "10.8.0", "10.9.0.{}"

with Network() as net:
    net.create("bids")
    for _ in range(8):
        net.ok("write", "bids", "all well")
    leader = net.leader("bids")
    survivor = next(node for node in net.nodes if node is not leader)
    term = lambda: survivor.status()["replicas"][0]["term"]
    before, began = term(), time.monotonic()
    leader.stop(signal.SIGKILL)
    if not CONTROL:
        sh(f"ip route add unreachable 10.9.0.{leader.number}")
    while (code := net.text("write", "bids", "bid", "--node", survivor.url)[0]) and time.monotonic() - began < 85:
        pass
    took, terms = time.monotonic() - began, term() - before
finish(
    code != 0,
    f"with two of three members alive and in touch, {'no write was saved in' if code else 'a write was saved after'} {took:.0f} s and {terms} terms",
)
