"""An inviter has filled its policy's pool. A revocation of a granted key must still be taken, but one whose list names the key
three times is answered `over_quota`, on the command line and in Python. With --control the key is listed once."""

from operatorkit import python_sdk
from rightskit import *

keelway = python_sdk()
with Network() as net:
    desk, filler, link = net.new_key("desk"), Key().public, Socket(net.nodes[0].port)
    first, second = (keelway.Key.generate().public for _ in range(2))
    ns = net.create("lot", "--public")
    net.ok("grant", "lot", "desk", "--role", "inviter")
    net.ok("grant", "lot", first, second, "--key", "desk")
    for keys in (16384, 1024, 64, 4, 1):
        while link.submit(desk.write(ns, grant([filler] * keys)))[0] == "saved":
            pass
    times = 1 if CONTROL else 3
    command = net.run("revoke", "lot", *[first] * times, "--key", "desk")
    with keelway.connect(net.nodes[0].url, net.id, key=keelway.Key.load(net.home / "keys/desk.key")) as client:
        try:
            python = client.revoke(ns.hex(), [second] * times)
        except keelway.KeelwayError as error:
            python = error
done(command[0] != 0 or isinstance(python, Exception), f"the command: {said(command)}; Python: {python}")
