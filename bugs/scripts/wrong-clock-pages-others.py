"""A follower and a node without seats start with clocks an hour ahead. Each operator scrapes only its own node. Default settings.

The script reads `keelway_clock_faults`, on which KeelwayClockWrong fires. With --control the clocks jump after the start instead.
"""

from operatorkit import *

LIB = os.environ.get("FAKETIME_LIB") or setup_failed("no libfaketime")


def faults(node):
    return int(get(f"http://127.0.0.1:{node.admin}/metrics")[1].split("\nkeelway_clock_faults ")[1].split()[0])


with Network() as net:
    leader = net.leader(net.create("orders"))
    wrong = [next(node for node in net.nodes if node is not leader), join(net, "gateway", drained=True)]
    (clock := net.home / "clock").write_text("+0" if CONTROL else "+1h")
    for node in wrong:
        node.stop()
        node.start(
            env={
                "LD_PRELOAD": LIB,
                "FAKETIME_TIMESTAMP_FILE": str(clock),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            }
        )
    clock.write_text("+1h")
    wait(lambda: all(faults(node) for node in wrong), 40)
    all(seats(node)["time"] > 1000 * (time.time() + 3000) for node in wrong) or CONTROL or setup_failed(
        "the clocks are right"
    )
    seen, status = {node.name: faults(node) for node in net.nodes}, net.text("status")[1]
    print(status)
finish(
    not all(seen[node.name] for node in wrong),
    f"{wrong[0].name} and gateway are an hour ahead, {leader.name} leads, and keelway_clock_faults is {seen}",
)
