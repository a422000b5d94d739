"""A TypeScript writer's window grows with every quick write, even one at a time, so a later burst outlives its time-out on a steady link.

The uplink carries 64 kB/s throughout. The program writes 130 photos of 20 kB one by one, and then 150 with `await writer.ready()`, as documented.
--control leaves out the first 130.
"""

from fieldkit import *

control = "--control" in sys.argv
with Network() as net:
    net.create("photos")
    relay = Relay(net.nodes[0].client, up_bytes_per_s=64_000)
    program = node_program(
        net,
        [relay.url],
        f"""
        const [writer, photo, pending] = [client.writer("photos"), new Uint8Array(20_000), []];
        for (let n = 0; n < {0 if control else 130}; n++) keelway.saved(await writer.write(photo));
        let [open, most] = [0, 0];
        try {{
          for (let n = 0; n < 150; n++) {{
            await writer.ready();
            most = Math.max(most, ++open);
            pending.push(writer.write(photo).finally(() => open--));
          }}
        }} catch {{}}
        const outcomes = await Promise.all(pending);
        console.log(JSON.stringify([most, outcomes.filter((w) => w.outcome === "saved").length, (await writer.flush()).outcome]));
        client.close();""",
        options="discover: false",
    )
    most, saved, last = json.loads(program.stdout.readline() or sys.exit(2))
    finish(
        saved < 150,
        f"`ready` let {most * 20} kB be open on a link of 64 kB/s; {saved} of 150 writes were saved, and `flush` gave {last}",
    )
