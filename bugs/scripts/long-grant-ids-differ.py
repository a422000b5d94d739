"""A named grant of over 16,384 keys that TypeScript saved is saved again in part when Python retries it under the same ID.

--control retries it in TypeScript.
"""

from fieldkit import *

control = "--control" in sys.argv
keelway = python_sdk()
with Network() as net, keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
    ns, keys = client.create("lot"), [keelway.Key.generate().public for _ in range(16_385)]
    (net.home / "keys.json").write_text(json.dumps(keys))

    def typescript():
        return int(
            node_program(
                net,
                [net.nodes[0].url],
                f"""const keys = JSON.parse((await import("node:fs")).readFileSync("{net.home}/keys.json"));
            console.log(keelway.saved(await client.grant("lot", keys, {{ id: "bidders" }}))); client.close();""",
            ).stdout.readline()
            or sys.exit(2)
        )

    first = typescript()
    again = typescript() if control else client.grant(ns, keys, id="bidders").seq
    grants = sum(entry.kind == "grant" for entry in client.read(ns))
    finish(
        (again, grants) != (first, 2),
        f"the grant was saved at {first}, its retry was told {again}, and the log has {grants} grants for its 2 parts",
    )
