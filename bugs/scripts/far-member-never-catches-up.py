"""A member that is 100 ms from the others never catches up with 150 namespaces that have a retention and are written steadily,
beside 6 MB/s in one more. Each trimmed namespace costs two round trips in a row, so every round outlasts the leader's log.
--control keeps the distance and the load, and leaves out the 150 retentions.
With --needed there are 400 namespaces, the load ends, and a near member dies: the committee is out until the far one has caught up."""

import asyncio
import threading

import keelway
from recordkit import *

NEEDED = "--needed" in sys.argv
COUNT, ONE_WAY, WATCHED = 400 if NEEDED else 150, 0.05, 120
far, ended = set(), threading.Event()


async def relay():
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
                queue.put_nowait((time.monotonic() + ONE_WAY * bool(far & hosts), data))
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


def scene(net):
    beside(relay())
    run = net.run

    def through_relay(*args, **options):
        if args[:2] == ("node", "init"):
            host, port = args[args.index("--peers-listen") + 1].split(":")
            args += ("--peers-advertise", f"{host}:{int(port) + 1000}")
        return run(*args, **options)

    net.run = through_relay
    leader, member, third = nodes = net.found()
    age = [] if CONTROL else ["--max-age", "10s"]
    made = net.command("ns", "create", "-", *age, "--json", stdin="".join(f"lot{i}\n" for i in range(COUNT)))
    lots = [json.loads(line)["ns"] for line in made.stdout.splitlines()]
    big = net.run("ns", "create", "big", "--max-size", "10MB")["ns"]
    committee = net.place(big, nodes)
    key, saved = keelway.Key.load(net.folder / "home/keys/steward.key"), [0]

    async def load():
        async with await keelway.connect_async([leader.url], net.id, key=key) as client:

            async def tick(some):
                writes = [client.write(big, b"x" * 500_000) for _ in range(3)] + [
                    client.write(ns, b"bid") for ns in some
                ]
                await asyncio.gather(*writes)
                saved[0] += 1.5

            tasks = set()
            while not ended.is_set():
                for at in range(0, COUNT, 25):
                    tasks = {task for task in tasks if not task.done()} | {
                        asyncio.create_task(tick(lots[at : at + 25]))
                    }
                    await asyncio.sleep(0.25)

    beside(load())
    member.stop()
    until("the leader's log has moved on", lambda: saved[0] > 150, 50)
    far.add(member.host)
    if NEEDED:
        ended.set(), time.sleep(5), third.stop(), member.start()
        began = time.monotonic()
        while net.command("write", "lot0", "bid", "--timeout", "2s").returncode and time.monotonic() < began + WATCHED:
            pass
        took = time.monotonic() - began
        return took > 30, f"with two of three members running, no write was saved for {took:.0f} s"
    member.start()
    began, before, is_back = time.monotonic(), saved[0], False
    until("it catches up", lambda: "catching up" in member.log())
    while not is_back and time.monotonic() < began + WATCHED:
        time.sleep(1)
        own, lead = member.replica(committee), leader.replica(committee)
        is_back = own and lead and not own["catching_up"] and own["applied"] + 10 >= lead["applied"]
    took = time.monotonic() - began
    print("".join(line for line in member.log().splitlines(True) if "keelway_core" in line))
    return not is_back, (
        f"after {took:.0f} s at {(saved[0] - before) / took:.1f} MB/s, the member is {'back' if is_back else 'still not back'}: "
        f"it has applied {own.get('applied')} of {lead.get('applied')}, in {member.log().count('catching up')} catch-ups"
    )


main(scene)
