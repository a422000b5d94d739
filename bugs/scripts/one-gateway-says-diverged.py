"""One gateway makes new clients give up as `diverged`. It replays two answers from before a restore.

A network is restored from backups that lack a move, and the committee then moves elsewhere. Only now do a Python and a TypeScript client start, with three
honest URLs and that gateway's. They follow a lot, and all nodes are then down for up to 40 s. With --control the gateway hangs up at any query."""

import base64, hashlib, struct

from restorekit import *
import stresslib

keelway = python_sdk()
SCRIPT = """
try {
  for await (const entry of await client.read("lot", { follow: true })) console.log(entry.text);
} catch (error) {
  console.log("ERROR", error.code);
}
"""
HELLO, PAGE, LOCATED, visits = 0, 4, 7, []


def ask(node, ns, what, kind):
    link = stresslib.Socket(node.client)
    link.send(stresslib.query(1, bytes.fromhex(ns), what) if what else b"\4")
    while (reply := link.message())[0] != kind:
        pass
    link.s.close()
    return reply


def gateway(near, ns, old):
    """Answers pings and the queries about the lot from `old`, and nothing else."""
    stream = near.makefile("rb")

    def send(body):
        size = bytes([len(body)]) if len(body) < 126 else b"\x7e" + struct.pack(">H", len(body))
        near.sendall(b"\x82" + size + body)

    def greet():
        send(old[HELLO][:68] + struct.pack("<Q", int(time.time() * 1000)) + old[HELLO][76:])

    try:
        lines = list(iter(lambda: stream.readline().strip(), b""))
        key = next(line.split()[1] for line in lines if line.lower().startswith(b"sec-websocket-key"))
        accept = base64.b64encode(hashlib.sha1(key + b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11").digest())
        near.sendall(
            b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
            + accept
            + b"\r\n\r\n"
        )
        greet(), visits.append(1)
        while len(head := stream.read(2)) == 2 and head[0] & 15 != 8:
            more = stream.read({126: 2, 127: 8}.get(head[1] & 127, 0))
            mask, body = stream.read(4), stream.read(int.from_bytes(more, "big") if more else head[1] & 127)
            body = bytes(byte ^ mask[at % 4] for at, byte in enumerate(body))
            if head[0] & 15 != 2:
                continue
            # One message may hold several requests.
            at = body.find(bytes.fromhex(ns))
            if at >= 0 and CONTROL:
                break
            if body[0] == 4:
                greet()
            if at >= 0:
                reply = old[LOCATED if body[at + 32 : at + 34] == b"\0\3" else PAGE]
                send(reply[:1] + body[at - 8 : at] + reply[9:])
            if len(body) > 1 and body.endswith(b"\0\3\4"):
                greet()
        near.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


with Network(5, found=("--no-tickets", "--members", "3"), before_start=repair(balance=False)) as net:
    ns = net.create("lot", "--public")
    members = lambda: sorted(net.ok("ns", "show", "lot")[0]["members"])
    first = members()
    spare = [node.name for node in net.nodes if node.name not in first]
    named = {node.name: node for node in net.nodes}

    def move_to(names):
        net.ok("ns", "move", "lot", "--to", ",".join(names), "--config", configs(net), "--timeout", "40s")
        wait(lambda: members() == sorted(names), 30) or setup_failed("the committee did not move")
        time.sleep(2)

    move_to(first)
    copy_folders(net, "backup")
    move_to([*first[:2], spare[0]])
    old = {kind: ask(net.nodes[0], ns, what, kind) for kind, what in ((HELLO, None), (PAGE, b"\1"), (LOCATED, b"\3"))}
    restore(net, "backup", "lot")
    move_to([first[2], *spare])

    listener = socket.create_server(("127.0.0.1", port := free_port()))
    background(lambda: [background(gateway, listener.accept()[0], ns, old) for _ in iter(int, 1)])
    seated = [named[name] for name in (first[2], *spare)]
    urls = [node.url for node in seated] + [f"http://127.0.0.1:{port}"]
    python, got = keelway.connect(urls, net.id, key=own_key(net)), {"python": []}
    got["typescript"] = collect(node_program(net, urls, SCRIPT).stdout)

    def follow():
        try:
            for entry in python.read("lot", follow=True):
                got["python"].append(bytes(entry.data or b"").decode())
        except Exception as error:
            got["python"].append(f"ERROR {error!r}")

    background(follow)
    net.ok("write", "lot", "before")
    wait(lambda: all("before" in lines for lines in got.values()), 40) or setup_failed(
        f"the follows did not start: {got}"
    )
    [node.stop(signal.SIGKILL) for node in net.nodes]
    began = time.monotonic()
    wait(lambda: all("ERROR" in lines[-1] for lines in got.values()), 40)
    print(f"the gateway had {len(visits)} visits in {time.monotonic() - began:.0f} s")
    len(visits) >= 6 or setup_failed("the clients hardly came to the gateway")
    [node.start() for node in net.nodes]
    net.ok("write", "lot", "after", "--timeout", "40s")
    wait(lambda: all(lines[-1] != "before" for lines in got.values()), 30)
    last = {name: lines[-1] for name, lines in got.items()}
    python.close()
finish(any("ERROR" in line for line in last.values()), f"the follows' last words: {last}")
