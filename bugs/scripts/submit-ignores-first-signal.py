"""`submit` and `ns create` die at the first SIGTERM with a change sent, print nothing, and the change lands.
--control makes the same deletion with `ns delete`, which waits and reports."""

import socket, threading
from recordkit import *


def relay(port, is_the_write):
    """Passes everything up. Once `is_the_write(message)` holds, answers take half a second longer."""
    listener, sent = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def down(node, client):
        while data := node.recv(65536):
            time.sleep(0.5 * sent.is_set())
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
                sent.set()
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
    return f"http://127.0.0.1:{listener.getsockname()[1]}", sent


def scene(net):
    node, rows = net.found()[0], []
    ns = net.run("ns", "create", "vault")["ns"]
    net.run("ns", "delete", "vault", "--propose", "delete.proposal"), net.run("sign", "delete.proposal")
    new = net.run("ns", "create", "new", "--propose", "unused")["ns"]
    size = lambda ns: call(node.port, f"/v1/ns/{ns}")[1].get("last_seq", 0)
    for args, target in (
        [(["ns", "delete", "vault"], ns)]
        if CONTROL
        else [(["submit", "delete.proposal"], ns), (["ns", "create", "new"], new)]
    ):
        before, (url, sent) = (
            size(target),
            relay(node.port, lambda message: message[:1] == b"\0" and bytes.fromhex(target) in message),
        )
        child = subprocess.Popen(
            [net.binary, *args, "--json", "--node", url], env=net.env, cwd=net.folder, stdout=subprocess.PIPE, text=True
        )
        until("the change is sent", sent.is_set)
        child.terminate()
        said = child.communicate()[0]
        time.sleep(1)
        rows.append((" ".join(args[:2]), said.strip(), size(target) > before))
    silent = [command for command, said, landed in rows if landed and not said]
    return bool(
        silent
    ), f"after one SIGTERM, {len(silent)} of {len(rows)} commands had printed nothing of a change that landed: {rows}"


main(scene)
