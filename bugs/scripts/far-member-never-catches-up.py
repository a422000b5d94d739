"""A member that is 100 ms from the others never catches up with 150 namespaces that have a retention and are written steadily,
beside 6 MB/s in one more. Each trimmed namespace costs two round trips in a row, so every round outlasts the leader's log.
--control keeps the distance and the load, and leaves out the 150 retentions.
With --needed there are 400 namespaces, the load ends, and a near member dies: the committee is out until the far one has caught up."""

import asyncio
import threading

import keelway
from distancekit import *

NEEDED = "--needed" in sys.argv
COUNT, ONE_WAY, WATCHED = 400 if NEEDED else 150, 0.05, 120
far, ended = set(), threading.Event()


def scene(net):
    leader, member, third = nodes = found_with_delays(net, far, ONE_WAY)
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
