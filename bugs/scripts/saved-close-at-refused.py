"""A saved `close_at`, repeated under its ID once its time is a day old, is told `refused` by the Python (so Rust) and TypeScript clients, though it is in the log.

To save waiting a day, the closing time is 8 s short of a day old when it is saved. --control repeats it before that limit.
"""

from fieldkit import *

control = "--control" in sys.argv
keelway = python_sdk()
with Network() as net, keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
    ns = client.create("lot")
    closing = int(client.time(ns)) - 86_400 + (3600 if control else 8)
    first = client.close_at(ns, closing)  # Its printed ID holds the deadline, so a repeat has the very same bytes.
    time.sleep(9)
    try:
        python = f"saved {client.close_at(ns, closing, id=first.id).seq}"
    except keelway.WriteError as error:
        python = f"{type(error).__name__.lower()} {error.reason}"
    typescript = (
        node_program(
            net,
            [net.nodes[0].url],
            f"""
        const written = await client.change("lot", {{ kind: "close_at", time: {closing * 1000} }}, {{ id: "{first.id}" }});
        console.log(written.outcome, written.seq ?? written.reason); client.close();""",
        )
        .stdout.readline()
        .strip()
    )
    print("the log holds", [entry.kind for entry in client.read(ns)])
    finish(
        {python, typescript} != {f"saved {first.seq}"},
        f"close_at was saved at {first.seq}; repeated under its ID, Python said '{python}' and TypeScript '{typescript}'",
    )
