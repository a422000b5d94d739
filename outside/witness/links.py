"""A proxy on every link between nodes, in one process for each node, so that links can be cut one way or both.

It listens at the address that the roster gives for each node, and knows the caller by its source address.
"""

import asyncio
import multiprocessing
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any

POLL_S = 0.02
CHUNK_BYTES = 1 << 18


def host_of(node: int) -> str:
    """The loopback address that a node listens on and dials from."""
    return f"127.0.1.{node + 1}"


class Links:
    def __init__(self, ports: Sequence[int]) -> None:
        self._start(len(ports), _main, [(ports, callee) for callee in range(len(ports))])

    def _start(self, nodes: int, main: Callable[..., None], arguments: Sequence[tuple[Any, ...]]) -> None:
        """Each process gets its arguments, and then the table of cuts."""
        context = multiprocessing.get_context("spawn")
        self._count = nodes
        self._cut = context.RawArray("b", nodes**2)
        self._processes = [context.Process(target=main, args=(*own, self._cut), daemon=True) for own in arguments]
        for process in self._processes:
            process.start()

    @staticmethod
    def address_of(node: int) -> str:
        """The one that the roster has."""
        return "127.0.0.1"

    def cut(self, senders: Iterable[int], receivers: Sequence[int]) -> None:
        """Holds back all bytes, silently, as a lost route does. They arrive late if the link outlives the cut."""
        for sender in senders:
            for receiver in receivers:
                self._cut[sender * self._count + receiver] = 1

    def heal(self) -> None:
        self._cut[:] = [0] * self._count**2

    def close(self) -> None:
        for process in self._processes:
            process.kill()


def _main(ports: Sequence[int], callee: int, cut: Any) -> None:
    callers = {host_of(node): node for node in range(len(ports))}

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, link: int) -> None:
        with suppress(OSError):
            while True:
                chunk = await source.read(CHUNK_BYTES)
                while cut[link]:
                    await asyncio.sleep(POLL_S)
                if not chunk:
                    break
                sink.write(chunk)
                await sink.drain()
        sink.close()

    async def listen() -> None:
        async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                caller = callers[writer.get_extra_info("peername")[0]]
                far_reader, far_writer = await asyncio.open_connection(host_of(callee), ports[callee])
                await asyncio.gather(
                    carry(reader, far_writer, caller * len(ports) + callee),
                    carry(far_reader, writer, callee * len(ports) + caller),
                )
            writer.close()

        await (await asyncio.start_server(accept, "127.0.0.1", ports[callee])).serve_forever()

    asyncio.run(listen())
