"""A TypeScript read ends with `timeout` on a healthy network if its consumer does synchronous work for longer than the time-out.

The default time-out of 30 s is used, over a link of about 100 ms. The consumer works for 31 s on its first entry. --control awaits for as long.
"""

from fieldkit import *

control = "--control" in sys.argv
keelway = python_sdk()
with Network() as net:
    ns = net.create("lot")
    with keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client, client.writer(ns) as writer:
        for number in range(1000):
            writer.write(f"bid {number}")
    relay = Relay(net.nodes[0].client, mute=lambda _: time.sleep(0.05))
    work = "await sleep(31_000)" if control else "Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 31_000)"
    said = node_program(
        net,
        [relay.url],
        f"""
        let [count, end] = [0, "ended"];
        try {{
          for await (const entry of await client.read("lot")) if (++count === 1) {work};
        }} catch (error) {{ end = `failed with ${{error.code}}`; }}
        console.log(JSON.stringify([count, end])); client.close();""",
        options="discover: false",
    ).stdout.readline()
    count, end = json.loads(said or sys.exit(2))
    finish(count < 1001, f"after its consumer took 31 s over one entry, the read {end} with {count} of 1001 entries")
