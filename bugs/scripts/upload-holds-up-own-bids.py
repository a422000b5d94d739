"""A client writes 60 MB to one namespace over an uplink of 20 Mbit/s, while it bids in another.
Its bids should wait for one write at most. With --control a second client writes the 60 MB."""

from surgekit import *


async def upload(client):
    await asyncio.gather(*(client.write("files", bytes(200_000)) for _ in range(300)))


with Network() as net:
    net.create("files")
    bids_beside(net, upload, "up")
