"""Links between nodes that carry packets of 1,500 bytes, and delay, lose and reorder them. It needs root.

The run moves to a network namespace of its own. The roster has each node at 127.0.2.N, which is routed to a TUN device.
Its readers swap 127.0.1.* and 127.0.2.* in both of a packet's addresses, which leaves the checksums as they were.
"""

import ctypes
import fcntl
import heapq
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from contextlib import suppress
from itertools import count
from typing import Any

from .links import Links

DEVICE, PACKET_BYTES, READERS = "wan", 1500, 3
DELAY_S, USUAL_LOSS = 0.005, 0.001
"""Each way, between sites."""
CLONE_NEWNET, TUNSETIFF, TUN_FLAGS = 0x4000_0000, 0x4004_54CA, 0x1101
SOURCE, DESTINATION = 12, 16
"""Where a packet has its addresses."""


def enter_namespace() -> None:
    """It must come before any socket or thread is made."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "--lossy needs root, to make a network namespace")
    commands = [
        *("link set lo up", "address flush dev lo", "address add 127.0.0.1/23 dev lo"),
        *(f"tuntap add {DEVICE} mode tun multi_queue", f"link set {DEVICE} up mtu {PACKET_BYTES} txqueuelen 20000"),
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    with open(f"/proc/sys/net/ipv4/conf/{DEVICE}/route_localnet", "w") as setting:
        setting.write("1")
    # The kernel then refuses the nodes BBR, as many hosts do.
    route = f"route add 127.0.2.0/24 dev {DEVICE} src 127.0.1.254 congctl lock cubic"
    subprocess.run(["ip", *route.split()], check=True)


class Packets(Links):
    """What a cut holds back is lost, and the nodes' kernels notice that."""

    def __init__(self, nodes: int, sites: int) -> None:
        self._trouble = multiprocessing.get_context("spawn").RawArray("d", [USUAL_LOSS, 0])
        self._start(nodes, _main, [(nodes, sites, self._trouble)] * READERS)

    @staticmethod
    def address_of(node: int) -> str:
        return f"127.0.2.{node + 1}"

    def strain(self, loss: float = USUAL_LOSS, jitter_s: float = 0) -> None:
        """Each packet between sites has a jitter of its own, so they pass each other."""
        self._trouble[:] = [loss, jitter_s]


def _main(nodes: int, sites: int, trouble: Any, cut: Any) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", DEVICE.encode(), TUN_FLAGS))
    held: list[tuple[float, int, bytearray]] = []
    order = count()
    while True:
        while held and held[0][0] <= time.monotonic():
            os.write(device, heapq.heappop(held)[2])
        select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
        with suppress(BlockingIOError):
            for _ in range(64):
                packet = bytearray(os.read(device, PACKET_BYTES))
                if packet[0] >> 4 != 4:
                    continue
                packet[SOURCE + 2], packet[DESTINATION + 2] = packet[DESTINATION + 2], packet[SOURCE + 2]
                sender, receiver = packet[SOURCE + 3] - 1, packet[DESTINATION + 3] - 1
                is_link = max(sender, receiver) < nodes
                if is_link and cut[sender * nodes + receiver]:
                    continue
                if not is_link or (sender - receiver) % sites == 0:
                    os.write(device, packet)
                elif random.random() >= trouble[0]:
                    due = time.monotonic() + DELAY_S + trouble[1] * random.random()
                    heapq.heappush(held, (due, next(order), packet))
