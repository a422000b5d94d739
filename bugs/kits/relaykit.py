"""A relay between a client's socket and a node, which spoils the answers from a chosen write on."""

import socket
import threading
import time


def relay(port, is_the_write, late_s=None):
    """Passes everything up. Once `is_the_write(message)` holds, answers on every connection come `late_s` late, or never.
    Returns its URL, and an event that is set at that moment."""
    listener, sent = socket.create_server(("127.0.0.1", 0)), threading.Event()

    def down(node, client):
        while data := node.recv(65536):
            if sent.is_set():
                if late_s is None:
                    continue
                time.sleep(late_s)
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
