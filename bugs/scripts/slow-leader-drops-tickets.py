"""One node of three has a clock that is an hour slow, and leads. An app with a fresh ticket creates a namespace through a node
whose clock is right. In the control all clocks are right. Needs FAKETIME_LIB (libfaketime)."""

from rightskit import *

with Network(tickets=True) as net:
    slow, env = net.nodes[2], net.env
    slow.stop(signal.SIGTERM)
    net.env = (
        env
        if CONTROL
        else {**env, "LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME": "-1h", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    )
    slow.start()
    net.env = env
    slow.wait_ready()
    assert CONTROL or get(slow, "/v1/network")[1]["time"] < ms(-3000), "its clock is slow"
    assert make_leader(net, slow)
    ticket = net.text("ticket", "issue", "owner", "--key", "op-node1").stdout.decode().strip()
    results = []
    for _ in range(5):
        results.append(net.run("ns", "create", "lot", "--ticket", ticket, "--node", net.nodes[0].url))
        time.sleep(1)
    assert make_leader(net, net.nodes[0])
    later = net.run("ns", "create", "lot", "--node", net.nodes[0].url)
failed = [result for result in results if result[0]]
done(
    bool(failed),
    f"{len(failed)} of 5 creations with a valid ticket failed ({said(results[-1])}); under another leader: {said(later)}",
)
