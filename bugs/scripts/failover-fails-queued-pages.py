"""A read of an app must reach its end on a link of 8 Mbit/s, also if it changes its node on the way.

Two runs of `read --app` read 40 lots of 1 MB each, which takes about 45 s. Each starts at a node that does not lead.
The first meets no fault. The second's node gets SIGTERM after 15 s. Each must print every entry and exit 0.
With --control both have a time-out of five minutes, so that no page outlasts it in the link's queue.
"""

from downlinkkit import *

with Network() as net:
    total, out, results = backlog(net, 40), net.home / "out", {}
    gateway = next(node for node in net.nodes if node is not net.leader("lot-0"))
    limit_downlinks(net, 8)
    for case, stops in {"with no fault": False, "when its node stops": True}.items():
        with open(out, "w") as file:
            flags = ["--node", gateway.url] + ["--timeout", "5m"] * CONTROL
            reader = start(net, "read", "--app", "house", "--json", *flags, stdout=file)
        if not has_ended(reader, 15) and stops:
            gateway.stop()
        has_ended(reader, 150) or stop(reader)
        results[case] = reader.returncode, len(lines_in(out))
        print(reader.said()[-90:])
finish(
    set(results.values()) != {(0, total)},
    "; ".join(
        f"{case}, the read exits {code} after {count} of {total} entries" for case, (code, count) in results.items()
    ),
)
