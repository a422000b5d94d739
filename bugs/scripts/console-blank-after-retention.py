"""Once a retention has dropped one of a namespace's last 25 entries, its console page stays empty, with no message, and
`/policy` and `ns policy` name a `first_seq` that cannot be read. --control drops the same entries with `ns trim`. It needs Chromium."""

from recordkit import *


def scene(net):
    node = net.found()[0]
    ns = net.run("ns", "create", "lot", "--public")["ns"]
    for _ in range(10):
        net.run("write", "lot", "x" * 100_000)
    net.run("ns", *(("trim", "lot", "--below", 9) if CONTROL else ("set", "lot", "--max-size", "400KB")))
    floor = until("entries are dropped", lambda: call(node.port, f"/v1/ns/{ns}/entries?from=1")[1].get("floor"))
    net.run("write", "lot", "the newest bid")
    told = call(node.port, f"/v1/ns/{ns}/policy")[1]["first_seq"], net.run("ns", "policy", "lot")["first_seq"]
    page = subprocess.run(
        [
            "chromium",
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--disable-background-networking",
            f"--user-data-dir={net.folder}/browser",
            "--virtual-time-budget=6000",
            "--dump-dom",
            f"{node.url}/console/#{ns}",
        ],
        env=os.environ | {"TMPDIR": str(net.folder), "HOME": str(net.folder)},
        capture_output=True,
        text=True,
        timeout=90,
    ).stdout
    if ns not in page:
        raise RuntimeError("the console did not load")
    shown = {
        "the policy": "Data is kept" in page,
        "the newest bid": "the newest bid" in page,
        "a message": 'class="alert"' in page.split('id="namespace"')[1],
    }
    return not shown[
        "the newest bid"
    ], f"the floor is {floor}, /policy and `ns policy` give first_seq {told}, and the console shows {shown}"


main(scene)
