"""Two members are near each other, and the third is 100 ms away. 300 namespaces with an age are written steadily, beside 6 MB/s
in one more. The near follower is down for a short while. Each catch-up now asks the far voter about one namespace at a time, and so
outlasts the leader's log: the member never returns. --control leaves out the distance."""

import asyncio

import keelway
from distancekit import *

COUNT, ONE_WAY, WATCHED = 300, 0.05, 100
far = set()


def scene(net):
    leader, member, third = nodes = found_with_delays(net, far, ONE_WAY)
    made = net.command(
        "ns", "create", "-", "--max-age", "10s", "--json", stdin="".join(f"lot{i}\n" for i in range(COUNT))
    )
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
            while True:
                for at in range(0, COUNT, 25):
                    tasks = {task for task in tasks if not task.done()} | {
                        asyncio.create_task(tick(lots[at : at + 25]))
                    }
                    await asyncio.sleep(0.25)

    beside(load())
    member.stop()
    until("the leader's log has moved on", lambda: saved[0] > 150, 50)
    if not CONTROL:
        far.add(third.host)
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
