"""Under 0.2.0 the stewards trim the roster. The network upgrades to 0.3.0, and then to this build. The stewards revoke an operator.
Do the nodes take that in, and do its tickets stop working? The control does not trim."""

from operatorkit import *

NEW, LAST = fieldnet.BIN, os.environ.get("KEELWAY_LAST_BIN") or setup_failed("set KEELWAY_LAST_BIN")
use_binary(os.environ.get("KEELWAY_OLD_BIN") or setup_failed("set KEELWAY_OLD_BIN"))
with Network(4, ("--members", "3"), repair(review_every="1s")) as net:
    net.ok("operator", "admit", net.key("later"), "--key", "steward")
    time.sleep(4)
    if not CONTROL:
        net.ok("ns", "trim", net.id, "--below", 3, "--key", "steward")
    for build in (LAST, NEW):
        time.sleep(6)
        upgrade(net, build)
    seq = net.ok("revoke", net.id, "op-n4", "--key", "steward")[0]["seq"]
    n4 = net.nodes[3]
    wait(lambda: seats(n4)["total"] == 0, 20)
    held, folded = seats(n4)["total"], [seats(node)["roster_size"] for node in net.nodes[:3]]
    ticket = net.text("ticket", "issue", "me", "--key", "op-n4")[1].strip()
    with python_sdk().connect([node.url for node in net.nodes[:3]], net.id, key=own_key(net), timeout=5) as client:
        client.use_ticket(ticket)
        try:
            created = client.create("lot") and "saved"
        except python_sdk().WriteError as error:
            created = error.reason
    status = net.text("status")[0]
finish(
    min(folded) < seq or created == "saved",
    f"the operator was revoked at {seq}; the nodes have folded up to {folded}; its node holds {held} seats; "
    f"a creation with its new ticket: {created}; status exits {status}",
)
