"""A lost majority that restarts must save nothing while the nodes that its `join` settings name hold the decree.

The three members of a committee are killed, named lost and replaced. The other three nodes then take new peer addresses.
The lost processes start again with no link down and with `join` naming the others, as docs/operators.md says for new
addresses, while a client tries to write through them. A round trip to those URLs takes 200 ms.
With --control the others keep their addresses.
"""

import asyncio, contextlib, threading

import stresslib
from decreekit import *


async def delay(reader, writer):
    """Carries a connection to the port 1,000 below, 100 ms late each way."""

    async def pipe(source, sink):
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 20):
                await asyncio.sleep(0.1)
                sink.write(data)
        sink.close()

    answers, onward = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - 1000)
    await asyncio.gather(pipe(reader, onward), pipe(answers, writer))


async def serve(nodes):
    servers = [await asyncio.start_server(delay, "127.0.0.1", node.client + 1000) for node in nodes]
    await asyncio.gather(*(server.serve_forever() for server in servers))


with Network(3, THREE, repair(balance=False)) as net:
    lost, rest = list(net.nodes), [join(net, name) for name in ("n4", "n5", "n6")]
    ns = bytes.fromhex(net.create("orders")[:64])
    owner = stresslib.Key(bytes.fromhex((net.home / "home/keys/me.key").read_text().strip()))
    save(net, "before", 3)
    time.sleep(6)
    files = nightly(net, lost)
    for node in lost:
        node.stop(signal.SIGKILL)
    named = [flag for node in lost for flag in ("--lost", node.name)]
    must_recover(net, files + nightly(net, rest), *named, resume=["orders"])
    saved = save(net, "in the new era", 3)

    for node in [] if CONTROL else rest:
        node.stop()
        node.peer = free_port()
        node.init()
        node.start() or setup_failed(f"{node.name} did not start at its new address")
        net.ok("node", "add", node.folder / "card.toml", "--key", f"op-{node.name}", "--timeout", "30s")
    saved |= save(net, "later", 3)
    threading.Thread(target=asyncio.run, args=(serve(rest),), daemon=True).start()
    urls = [f"http://127.0.0.1:{node.client + 1000}" for node in rest]
    time.sleep(2)

    for node in lost:
        settings = [line for line in node.config.read_text().split("\n") if not line.startswith("join =")]
        node.config.write_text("\n".join([f"join = {json.dumps(urls)}", *settings]))
    starts = [background(node.start) for node in lost]
    began, again, until = time.monotonic(), {}, {}
    while (age := time.monotonic() - began) < 12:
        try:
            link, text = stresslib.Socket(lost[0].client), f"at {age:.3f} s"
            word, seq, _ = link.submit(owner.write(ns, stresslib.data(text.encode())), 3)
            link.close()
            if word == "saved":
                again[text], until[text] = seq, age
        except OSError:
            pass
        time.sleep(0.01)
    for thread in starts:
        thread.join()
    log = read_at(net, rest[0], seconds=20) or {}
    saved.items() <= log.items() or finish(True, f"the new era's writes {saved} are not all in its log {log}")
    gone = [text for text, seq in again.items() if log.get(seq) != text]
finish(
    bool(gone),
    f"the lost nodes said `saved` of {len(again)} writes after their start, of which {len(gone)} are not in the log"
    + (f", the last sent after {until[gone[-1]]:.1f} s" if gone else ""),
)
