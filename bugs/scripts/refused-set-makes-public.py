"""`ns set` with several settings prints only `refused` and exits 3, though the settings before the refused one are saved:
the private lot is now public. --control gives only the setting that is refused."""

from recordkit import *


def scene(net):
    node, rows = net.found()[0], []
    for lot, when in (("slip", "2020-01-05T18:00:00Z"), ("closed", "1h")):
        ns = net.run("ns", "create", lot)["ns"]
        net.run("write", lot, "a private bid")
        if lot == "closed":
            net.run("ns", "close", lot)
        done = net.command("ns", "set", lot, *["--public"] * (not CONTROL), "--close-at", when)
        print(done.returncode, repr(done.stdout), done.stderr.strip())
        is_told = "saved" in done.stdout + done.stderr
        rows.append(
            (done.returncode, not is_told and "a private bid" in json.dumps(call(node.port, f"/v1/ns/{ns}/entries")[1]))
        )
    wrong = sum(code == 3 and exposed for code, exposed in rows)
    return (
        bool(wrong),
        f"{wrong} of {len(rows)} commands said only `refused` (exits {[code for code, _ in rows]}), and a stranger can now read the bids",
    )


main(scene)
