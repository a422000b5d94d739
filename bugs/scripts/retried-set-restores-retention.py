"""`ns set --max-size 10GB --public` overlaps with `ns set --max-age none`, and loses an answer. Its retry says `saved` and mends
nothing, so the lifted age is back and a later bid is dropped. A relay holds the first command's first write while the other command
runs, and loses the answers from its second write on. --control has the same overlap, and loses no answer."""

import socket, threading
from recordkit import *

AGE = 8


def relay(port, is_the_write):
    """Passes everything up. Once `is_the_write(message)` holds, nothing more comes down, on any connection."""
    listener, lost = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def down(node, client):
        while data := node.recv(65536):
            if not lost.is_set():
                client.sendall(data)

    def up(client, node):
        stream = client.makefile("rb")
        while line := stream.readline():
            node.sendall(line)
            if line == b"\r\n":
                break
        while len(head := stream.read(2)) == 2:
            more = stream.read({126: 2, 127: 8}.get(head[1] & 127, 0))
            mask = stream.read(4)
            body = stream.read(int.from_bytes(more, "big") if more else head[1] & 127)
            if is_the_write(bytes(byte ^ mask[at % 4] for at, byte in enumerate(body))):
                lost.set()
            node.sendall(head + more + mask + body)

    def quietly(work, *ends):
        try:
            work(*ends)
        except OSError:
            pass

    def serve():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for args in ((up, client, node), (down, node, client)):
                threading.Thread(target=quietly, args=args, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def scene(net):
    node, writes = net.found()[0], []
    ns = net.run("ns", "create", "lot", "--max-age", f"{AGE}s")["ns"]

    def is_lost(message):
        if message[:1] == b"\0" and bytes.fromhex(ns) in message:
            writes.append(message)
            if len(writes) == 1:
                net.run("ns", "set", "lot", "--max-age", "none")
        return len(writes) > 1 and not CONTROL

    net.run("profile", "add", "lossy", "--network", net.id, "--key", "steward", "--node", relay(node.port, is_lost))
    command = ["ns", "set", "lot", "--max-size", "10GB", "--public"]
    first = net.command(*command, "--json", "--profile", "lossy", "--timeout", "900ms")
    told = json.loads(first.stdout)
    if told["outcome"] != ("saved" if CONTROL else "unknown"):
        raise RuntimeError(f"the first run gave {told}")
    again = net.command(*command, "--id", told["id"])
    print(
        f"first: {told['outcome']} {first.stderr!r}\nretry: exit {again.returncode} {again.stdout!r} {again.stderr!r}"
    )
    bid = net.run("write", "lot", "bid")["seq"]
    time.sleep(AGE + 12)
    read, age = net.command("read", "lot", "--from", bid), net.run("ns", "policy", "lot")["max_age_ms"]
    return read.returncode == 5 or age is not None, (
        f"both commands are saved, the age is {age} ms, and reading the bid at {bid} exits {read.returncode}: {read.stderr.strip()}"
    )


main(scene)
