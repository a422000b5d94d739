"""Writes to many namespaces of a dead committee must not use up a client that a sound lot shares, or hold up a revocation.

There are six nodes. The sound lot has three, and a committee that orders all other namespaces loses two of its three.
Python, TypeScript and the proxy each offer up to 2,000 of those more than they have room for. Meanwhile each writes to the
sound lot, and revokes a key there. With --control nothing is offered to the others.
"""

import asyncio

from connectorskit import *

SIZE, COUNT, ROUNDS = 200_000, 0 if CONTROL else 2000, 20
DEAD = [os.urandom(32).hex() for _ in range(COUNT)]
TYPESCRIPT = """const [sound, count, size, rounds] = %s, told = [];
    const stranger = async () => (await keelway.Key.generate()).public;
    for (let at = 0; at < count; at++) void client.write(client.namespace(`dead ${at}`), new Uint8Array(size));
    for (let round = 0; round < rounds; round++, await sleep(250))
      told.push((await client.write(sound, new Uint8Array(2 * size), { timeoutMs: 10000 })).outcome);
    told.push((await client.revoke(sound, await stranger(), { timeoutMs: 10000 })).outcome);
    console.log(JSON.stringify(told));
    process.exit();"""


async def by_python(net, sound):
    keelway = python_sdk()
    client = await keelway.connect_async([net.nodes[0].url], net.id, key=own_key(net), timeout=20)

    async def outcome(write):
        try:
            await write
            return "saved"
        except keelway.WriteError as error:
            return error.reason

    flood, told = [asyncio.create_task(outcome(client.write(ns, bytes(SIZE)))) for ns in DEAD], []
    for _ in range(ROUNDS):
        told.append(await outcome(client.write(sound, bytes(2 * SIZE))))
        await asyncio.sleep(0.25)
    told.append(await outcome(client.revoke(sound, [keelway.Key.generate().public])))
    await asyncio.gather(*flood)
    return told


async def by_proxy(net, sound):
    flags = ("--json", "--admin", "--node", net.nodes[0].url, "--timeout", "1m")
    proxy = json.loads(net.spawn("proxy", *flags, stdout=subprocess.PIPE).stdout.readline())

    async def post(path, body):
        reader, writer = await asyncio.open_connection("127.0.0.1", int(proxy["url"].rpartition(":")[2]))
        head = f"POST /v1/ns/{path} HTTP/1.1\r\nHost: proxy\r\nAuthorization: Bearer {proxy['token']}\r\n"
        writer.write(f"{head}Connection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        try:
            answer = (await reader.read()).partition(b"\r\n\r\n")[2].decode()
            return "saved" if '"saved"' in answer and '"unknown"' not in answer else answer[:200]
        except OSError:
            return "cut off"
        finally:
            writer.close()

    async def soon(path, body):
        done, _ = await asyncio.wait([asyncio.create_task(post(path, body))], timeout=10)
        return done.pop().result() if done else "late"

    batch = json.dumps({"writes": [{"data": "x" * (SIZE // 4)}] * 4}).encode()
    calls = [(f"{ns}/batch", batch) if at % 2 else (f"{ns}/entries", bytes(SIZE)) for at, ns in enumerate(DEAD[:800])]
    flood, told = [asyncio.create_task(post(*call)) for call in calls], []
    await asyncio.sleep(3)
    for _ in range(ROUNDS // 4):
        told += [await soon(f"{sound}/entries", bytes(2 * SIZE)), await soon(f"{sound}/batch", batch)]
    told.append(await soon(f"{sound}/revocations", json.dumps({"keys": ["banned"]}).encode()))
    for task in flood:
        task.cancel()
    return told


with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    sound = net.create("sound")
    net.ok("grant", sound, net.key("banned"))
    founders = list(net.nodes)
    net.nodes[:] = apart(net, sound) + founders
    for node in founders[1:]:
        node.stop(signal.SIGKILL)
    program = node_program(net, [net.nodes[0].url], TYPESCRIPT % json.dumps([sound, COUNT, SIZE, ROUNDS]))
    told = {"TypeScript": json.loads(program.stdout.readline() or setup_failed("the TypeScript program failed"))}
    told |= {"Python": asyncio.run(by_python(net, sound)), "the proxy": asyncio.run(by_proxy(net, sound))}
    failed = {name: [one for one in outcomes if one != "saved"] for name, outcomes in told.items()}
    finish(any(failed.values()), f"the sound lot's calls that failed: {failed}")
