"""Every flush takes 30 ms. One lot is written 100 times a second, and its last entry is read 150 times a second.
400 readers of another, quiet lot are then served several times more slowly. With --control those 150 read a third lot, which nobody writes."""

import asyncio
import statistics

from recordkit import *

FLUSH_MS, POLLS, CROWD, SECONDS = 30, 150, 400, 10
SLOW_DISK = """#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(%d); return syscall(SYS_fdatasync, fd); }
"""


async def measure(node, writer, polled, quiet):
    idle, polls, waits, tasks = [], [], [], set()

    async def get(ns, start, times):
        reader, out = link = idle.pop() if idle else await asyncio.open_connection("127.0.0.1", node.port)
        began = time.monotonic()
        out.write(f"GET /v1/ns/{ns}/entries?from={start}&limit=1 HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
        times.append(time.monotonic() - began if b" 200 " in head[:14] else float("inf"))
        idle.append(link)

    async def every(seconds, step):
        due = time.monotonic()
        while True:
            step()
            await asyncio.sleep((due := due + seconds) - time.monotonic())

    async def crowd():
        while True:
            await get(quiet, 2, waits)

    async def window():
        await asyncio.sleep(3)
        waits.clear(), polls.clear()
        await asyncio.sleep(SECONDS)
        return len(waits) / SECONDS, statistics.median(waits or [float("inf")]), len(polls) / SECONDS

    tasks |= {asyncio.create_task(crowd()) for _ in range(CROWD)}
    tasks.add(asyncio.create_task(every(0.01, lambda: os.write(writer.stdin.fileno(), b"bid\n"))))
    alone = await window()
    poll = lambda: tasks.add(asyncio.create_task(get(polled, "last", polls)))  # noqa: E731
    tasks.add(asyncio.create_task(every(1 / POLLS, poll)))
    return alone, await window()


def scene(net):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", net.folder / "slow.so"],
        input=SLOW_DISK % (1000 * FLUSH_MS),
        text=True,
        check=True,
    )
    net.env["LD_PRELOAD"] = str(net.folder / "slow.so")
    nodes = net.found(small_disks=True)
    hot, quiet, third = (net.run("ns", "create", name, "--public")["ns"] for name in ("hot", "quiet", "third"))
    net.run("write", "hot", "bid"), net.run("write", "quiet", "the catalogue")
    net.place(hot, nodes)
    command = [net.binary, "write", "hot", "--lines"]
    net.helpers.append(
        writer := subprocess.Popen(command, env=net.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    )
    (before, was, _), (after, wait, polls) = asyncio.run(measure(nodes[0], writer, third if CONTROL else hot, quiet))
    return (
        after < before / 4,
        f"the quiet lot served {before:.0f} reads a second in {was:.2f} s, and beside {polls:.0f} reads a second of the other {after:.0f} in {wait:.2f} s",
    )


main(scene)
