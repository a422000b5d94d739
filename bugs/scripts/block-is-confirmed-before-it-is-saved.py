"""`node block` exits 0, and the node is killed at once. Is the app still blocked after the restart? The control waits 2 s first."""

from rightskit import *

with Network(tickets=True) as net:
    node, lost = net.nodes[2], 0
    for _ in range(10):
        app = Key().public.hex()
        net.ok("node", "block", app, "--config", node.config)
        time.sleep(2 if CONTROL else 0)
        node.stop(), node.start(), node.wait_ready()
        lost += not any(one["app"] == app and one["blocked"] for one in json.loads(node.admin("/apps")))
done(lost > 0, f"{lost} of 10 confirmed blocks were gone after SIGKILL and a restart")
