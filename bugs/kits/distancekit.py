"""Three members whose links pass through a relay, which can delay those of some hosts."""

import asyncio
import threading

from recordkit import *


async def delay_links(far, one_way):
    """Carries the peers' links, and delays those of the hosts in `far`."""

    async def pipe(reader, writer, hosts):
        queue = asyncio.Queue()

        async def deliver():
            while item := await queue.get():
                await asyncio.sleep(max(0, item[0] - time.monotonic()))
                writer.is_closing() or writer.write(item[1])
            writer.close()

        task = asyncio.create_task(deliver())
        try:
            while data := await reader.read(1 << 20):
                queue.put_nowait((time.monotonic() + one_way * bool(far & hosts), data))
        except OSError:
            pass
        queue.put_nowait(None)
        await task

    async def serve(reader, writer):
        host, port = writer.get_extra_info("sockname")
        hosts = {host, writer.get_extra_info("peername")[0]}
        try:
            answers, onward = await asyncio.open_connection(host, port - 1000, limit=1 << 20)
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, onward, hosts), pipe(answers, writer, hosts))

    servers = [await asyncio.start_server(serve, f"127.0.1.{i + 1}", 15000 + 3 * i, limit=1 << 20) for i in range(3)]
    await asyncio.gather(*(server.serve_forever() for server in servers))


def beside(work):
    threading.Thread(target=asyncio.run, args=(work,), daemon=True).start()


def found_with_delays(net, far, one_way):
    beside(delay_links(far, one_way))
    run = net.run

    def through_relay(*args, **options):
        if args[:2] == ("node", "init"):
            host, port = args[args.index("--peers-listen") + 1].split(":")
            args += ("--peers-advertise", f"{host}:{int(port) + 1000}")
        return run(*args, **options)

    net.run = through_relay
    return net.found()
