"""An app fills 60% of its ticket, and does nothing more. Its seats then leave their nodes and return, twice. Then it trims all its data.

It must be able to write after each return, and at the latest after the trim. The operators of four nodes drain them in turn, as for maintenance.
With --move the committee is moved to three other nodes and back instead. With --control no seat moves.
"""

from operatorkit import *

MOVE = "--move" in sys.argv
with Network(6 if MOVE else 4, found=("--members", "3")) as net:
    ticket = net.text("ticket", "issue", net.me, "--key", "op-n1", "--max-size", "10MB", "--max-namespaces", "3")[1]
    net.ok("ticket", "use", ticket.strip())
    net.create("lot")
    net.ok("write", "lot", "--lines", stdin=("x" * 100_000 + "\n") * 60)
    home = net.ok("ns", "show", "lot")[0]["members"]
    away = [node.name for node in net.nodes if node.name not in home]

    def is_stopped(when):
        apps = [app for node in net.nodes for app in net.ok("node", "apps", "--config", node.config)]
        counts = [(app["namespaces"], app["bytes"]) for app in apps if app["app"] == net.me]
        answer = net.run("write", "lot", "bid")[1][0]
        print(f"{when}: a bid is {answer.get('reason') or answer['outcome']}; the nodes count {counts}", flush=True)
        return answer.get("reason") == "over_quota"

    def go_round():
        for to in (away, home) if MOVE else ():
            net.ok("ns", "move", "lot", "--to", ",".join(to), "--config", configs(net), "--timeout", "60s")
            time.sleep(8)
        for node in () if MOVE else net.nodes:
            net.ok("node", "drain", node.name, "--wait", "--key", f"op-{node.name}", "--timeout", "60s")
            time.sleep(5)
            net.ok("node", "drain", node.name, "--undo", "--key", f"op-{node.name}", "--timeout", "60s")

    is_stopped("at first") and setup_failed("the ticket is too small")
    stopped = []
    for trip in 1, 2:
        CONTROL or go_round()
        stopped.append(is_stopped(f"after round {trip}"))
    net.ok("ns", "trim", "lot", "--below", 10**9)
    time.sleep(12)
    stuck = is_stopped("after trimming everything")
finish(
    any(stopped) or stuck,
    f"6 MB were written under a ticket for 10 MB; bids were over_quota after each round: {stopped}, and with all data trimmed: {stuck}",
)
