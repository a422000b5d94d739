"""An operator lists 500 nodes that never run, on a network of three. The stewards then remove it. How many committees do the
three real nodes sit on? In the control it lists one. The listed address is a closed port on loopback."""

from rightskit import *


def text(words):
    return u32(len(words)) + words.encode()


with Network() as net:
    operator, roster, link = net.new_key("rogue"), bytes.fromhex(net.id), Socket(net.nodes[0].port)
    net.ok("operator", "admit", "rogue", "--key", "steward")
    address = f"127.0.0.1:{net.base + 40}"
    for number, key in enumerate(fresh_keys(1 if CONTROL else 500)):
        record = (
            b"\1\0"
            + key
            + os.urandom(16)
            + text(f"x{number}")
            + b"\0"
            + operator.public
            + text("far")
            + text(address)
            + text(f"http://{address}")
        )
        assert link.submit(operator.write(roster, data(record)))[0] == "saved"
    time.sleep(40)
    net.ok("operator", "remove", "rogue", "--key", "steward")
    time.sleep(12)
    held = [get(node, "/v1/seats?limit=1")[1]["total"] for node in net.nodes]
done(
    max(held) > 32,
    f"three running nodes hold {held} seats, 12 s after the removal of the operator that listed the others",
)
