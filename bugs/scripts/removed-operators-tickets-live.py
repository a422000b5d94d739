"""The stewards remove an operator. Its ticket must stop letting an app create namespaces.

With --control no node has seen the ticket before the removal.
"""

from operatorkit import *

keelway = python_sdk()
with Network(4, ("--members", "3")) as net:
    ticket = net.text("ticket", "issue", "me", "--key", "op-n4", "--expires", "100y")[1].strip()

    def create(names):
        outcomes = []
        with keelway.connect([node.url for node in net.nodes[:3]], net.id, key=own_key(net), timeout=10) as client:
            client.use_ticket(ticket)
            for name in names:
                try:
                    outcomes.append(client.create(name) and "saved")
                except keelway.WriteError as error:
                    outcomes.append(error.reason)
        return outcomes

    if not CONTROL:
        set(create(f"before-{number}" for number in range(30))) == {"saved"} or setup_failed("the ticket does not work")
    net.ok("operator", "remove", "op-n4", "--key", "steward")
    wait(lambda: len(net.ok("status")[0]["nodes"]) == 3, 60) or setup_failed("its node was not shut out")
    net.nodes[3].stop()
    for node in net.nodes[:3]:
        node.stop()
        node.start()
    outcomes = create(f"after-{number}" for number in range(6))
finish(
    "saved" in outcomes,
    f"after the ticket's issuer was removed and every node restarted, six creations give {outcomes}",
)
