"""A follow from `earliest` (or `last`) has its first head, and loses its connection before its first entry. Meanwhile the log grows and
is trimmed past that head. Does it start at the floor? In the control the trim stays below the first head."""

from rightskit import *


def relay(port, target, on_read):
    """Carries TCP, the node's bytes up to 20 ms late. The first time that a client asks for entries, it calls `on_read` and drops that connection."""
    server, fired = socket.create_server(("127.0.0.1", port)), []

    def carry(source, sink, watch):
        try:
            while source.recv(1, socket.MSG_PEEK):
                time.sleep(0 if watch else 0.02)
                chunk = source.recv(65536)
                if watch and not fired and watch(chunk):
                    fired.append(True), on_read()
                    break
                sink.sendall(chunk)
        except OSError:
            pass
        for side in source, sink:
            try:
                side.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def asks_for_entries(chunk):
        while len(chunk) > 6 and chunk[0] == 0x82:
            size, at = (chunk[1] & 127, 2) if chunk[1] & 127 < 126 else (int.from_bytes(chunk[2:4], "big"), 4)
            body = bytes(byte ^ chunk[at + i % 4] for i, byte in enumerate(chunk[at + 4 : at + 4 + size]))
            query = body[42 + 105 * body[41] :] if body[0] == 1 and len(body) > 42 else b""
            if query[:1] in (b"\0", b"\6", b"\7") and query[9:13] != bytes(4):
                return True
            chunk = chunk[at + 4 + size :]

    def serve():
        for _ in range(50):
            client, node = server.accept()[0], socket.create_connection(("127.0.0.1", target))
            for args in (client, node, asks_for_entries), (node, client, None):
                threading.Thread(target=carry, args=args, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return fired


with Network() as net:
    failed = []
    for index, start in enumerate(["earliest", "last"] * 3):
        ns, floor = net.create(f"lot{index}").hex(), 3 if CONTROL else 9
        net.ok("profile", "use", "p")
        net.ok("write", ns, "--lines", stdin=b"old\n" * 5)

        def meanwhile():
            net.ok("write", ns, "--lines", "--profile", "p", stdin=b"new\n" * 5)
            net.ok("ns", "trim", ns, "--below", floor, "--profile", "p")

        fired = relay(net.base + 20 + index, net.nodes[index // 2].port, meanwhile)
        net.ok(
            "profile",
            "add",
            f"far{index}",
            "--network",
            net.id,
            "--node",
            f"http://127.0.0.1:{net.base + 20 + index}",
            "--key",
            "owner",
        )
        code, lines, errors = net.run(
            "read", ns, "--from", start, "--follow", "--to", 11, "--profile", f"far{index}", limit=40
        )
        assert fired
        print(start, "exit", code, [line.get("seq") for line in lines], errors.strip(), flush=True)
        failed += [start] if code and not any("seq" in line for line in lines) else []
done(bool(failed), f"follows that failed on a trim before their first entry: {failed or 'none'}")
