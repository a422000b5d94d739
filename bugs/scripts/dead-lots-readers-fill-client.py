"""Reads that wait for a dead committee must not use up a client that a sound lot shares.

A committee that orders all but the sound lot loses two of its three members. One TypeScript client and one Python client each
ask it for the policies of 500 namespaces. Meanwhile they write to the sound lot and read it. With --control they ask nothing.
"""

import asyncio

from connectorskit import *

COUNT, ROUNDS = 0 if CONTROL else 500, 20
TYPESCRIPT = """const [sound, count, rounds] = %s, told = [];
    const long = { timeoutMs: 60000 }, short = { timeoutMs: 10000 };
    for (let at = 0; at < count; at++) client.policy(client.namespace(`dead ${at}`), long).catch(() => {});
    await sleep(3000);
    for (let round = 0; round < rounds; round++, await sleep(250)) {
      const [written, read] = [client.write(sound, "bid", short), client.policy(sound, short).then(() => "read", String)];
      told.push((await written).outcome, await read);
      if (told.some((one) => !["saved", "read"].includes(one))) break;
    }
    console.log(JSON.stringify(told));
    process.exit();"""


async def by_python(net, sound):
    keelway = python_sdk()
    client = await keelway.connect_async([net.nodes[0].url], net.id, key=own_key(net), timeout=20)

    async def outcome(call, word):
        try:
            await call
            return word
        except keelway.KeelwayError as error:
            return repr(error)

    dead = [os.urandom(32).hex() for _ in range(COUNT)]
    calls = (client.policy(ns) for ns in dead)
    flood, told = [asyncio.create_task(outcome(call, "")) for call in calls], []
    await asyncio.sleep(3)
    for _ in range(ROUNDS):
        pair = asyncio.gather(outcome(client.write(sound, b"bid"), "saved"), outcome(client.policy(sound), "read"))
        if not (await asyncio.wait([pair], timeout=10))[0]:
            told = ["late"]
            await pair
            break
        told += pair.result()
        await asyncio.sleep(0.25)
    await asyncio.gather(*flood)
    return told


with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    sound = net.create("sound")
    founders = list(net.nodes)
    net.nodes[:] = apart(net, sound) + founders
    for node in founders[1:]:
        node.stop(signal.SIGKILL)
    program = node_program(net, [net.nodes[0].url], TYPESCRIPT % json.dumps([sound, COUNT, ROUNDS]))
    told = {"TypeScript": json.loads(program.stdout.readline() or setup_failed("the TypeScript program failed"))}
    told["Python"] = asyncio.run(by_python(net, sound))
    failed = {name: [one for one in outcomes if one not in ("saved", "read")] for name, outcomes in told.items()}
    finish(any(failed.values()), f"the sound lot's calls that failed: {failed}")
