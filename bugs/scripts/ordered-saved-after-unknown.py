"""An ordered writer's write is reported `unknown`, and the one after it `saved`.

Under overload this happens by itself. Here a proxy plays a gateway that stays silent about
one write, as docs/guarantees.md allows. With --control it passes everything."""

import socket
import threading
import time

import keelway
from recordkit import CONTROL, main

PORT, withhold = 15900, threading.Event()


def carry(source, target, is_replies):
    try:
        while data := source.recv(1 << 20):
            if is_replies and withhold.is_set() and data[0] == 0x82 and data[2 if data[1] < 126 else 4] == 2:
                withhold.clear()  # One whole WebSocket message of verdicts.
            else:
                target.sendall(data)
    except OSError:
        pass


def proxy(server, port):
    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", port))
        threading.Thread(target=carry, args=(near, far, False), daemon=True).start()
        threading.Thread(target=carry, args=(far, near, True), daemon=True).start()


def scene(net):
    node = net.found()[0]
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PORT)), node.port), daemon=True).start()
    key = keelway.Key.generate()
    ns = keelway.connect(node.url, net.id, key=key).create("lot")
    writer = keelway.connect(f"http://127.0.0.1:{PORT}", net.id, key=key, timeout=0.8).writer(ns)
    writer.write("bid 0").result()
    if not CONTROL:
        withhold.set()
    pending, outcomes = [writer.write("bid 1")], []
    time.sleep(0.3)
    pending.append(writer.write("bid 2"))
    for one in pending:
        try:
            outcomes.append(f"saved at {one.result().seq}")
        except keelway.WriteError as error:
            outcomes.append(type(error).__name__)
    stands = not outcomes[0].startswith("saved") and outcomes[1].startswith("saved")
    return stands, f"{'FAULT' if stands else 'ok'}: one ordered writer's outcomes were {outcomes}"


main(scene)
