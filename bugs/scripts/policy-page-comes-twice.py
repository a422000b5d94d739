"""`keelway ns policy` fetches a policy of several pages, through relays that only watch, while the lead is handed round. Does an honest
node answer a request for the next page with the page before, so that the client drops the connection and starts again?
The control leaves the lead alone."""

from rightskit import *
import random

repeats, fetches = [], []


def watch(client, port, marks):
    node = socket.create_connection(("127.0.0.1", port))

    def upward():
        try:
            while chunk := client.recv(65536):
                node.sendall(chunk)
            node.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=upward, daemon=True).start()
    seen, after = [], None
    try:
        with node.makefile("rb") as source:
            while (line := source.readline()) and (client.sendall(line) or line != b"\r\n"):
                pass
            while len(head := source.read(2)) == 2:
                head += source.read({126: 2, 127: 8}.get(head[1], 0))
                body = source.read(int.from_bytes(head[2:], "big") if head[2:] else head[1])
                if body[:1] == b"\6" and len(body) > 100_000:
                    page = (body[1:9], next(at for at, mark in enumerate(marks) if mark in body))
                    after = after + 1 if after is not None else 0 if page in seen else None
                    seen.append(page)
                client.sendall(head + body)
    except OSError:
        pass
    client.close(), node.close()
    if after == 0:
        repeats.append([at for _, at in seen])


def serve(server, port, marks):
    for _ in range(100_000):
        threading.Thread(target=watch, args=(server.accept()[0], port, marks), daemon=True).start()


with Big(4) as net:
    ns, lists = net.create("big", "--public"), [fresh_keys(16384) for _ in range(8)]
    for keys in lists:
        assert post(net.nodes[0], ns, net.owner.write(ns, grant(keys)))["outcome"] == "saved"
    head, followers, (gateway,) = net.where(ns)
    members, committee, port = [head, *followers], net.ok("ns", "show", ns.hex())[0]["committee"], net.base + 30
    threading.Thread(
        target=serve,
        args=(socket.create_server(("127.0.0.1", port)), gateway.port, [keys[0] for keys in lists]),
        daemon=True,
    ).start()
    net.ok("profile", "add", "watched", "--network", net.id, "--node", f"http://127.0.0.1:{port}", "--key", "owner")
    end, moves = now() + (40 if CONTROL else 120), 0

    def fetch():
        while now() < end and len(repeats) < 2:
            fetches.append(net.run("ns", "policy", ns.hex(), "--profile", "watched"))

    threads = [threading.Thread(target=fetch, daemon=True) for _ in range(5)]
    [thread.start() for thread in threads]
    while now() < end and len(repeats) < 2:
        time.sleep(0.03)
        if not CONTROL and (old := leader(net, committee)):
            try:
                old.admin(
                    "/transfer",
                    {"committee": committee, "to": random.choice([one for one in members if one is not old]).key},
                )
                moves += 1
            except OSError:
                pass
    [thread.join(20) for thread in threads]
    print(
        f"{moves} handovers, {len(fetches)} fetches, of which {sum(code != 0 for code, *_ in fetches)} failed;",
        len({json.dumps(lines) for code, lines, _ in fetches if code == 0}),
        "distinct results",
    )
done(
    bool(repeats),
    f"connections that the client left at a repeated page, with the pages' first grants: {repeats or 'none'}",
)
