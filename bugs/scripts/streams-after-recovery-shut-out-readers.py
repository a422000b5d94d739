"""After a recovery, 2,000 HTTP callers with no key keep opening event streams of ONE public namespace, which has 200,000 granted keys, from entry 3 and with `timeout=5m`.
Each closes its stream once it has begun.

They may be served or told "busy". Another caller asks the same node for entry 2 of ANOTHER namespace, again and again with the default time-out.
It must get the entry at least once in 30 s, and afterwards a stream of the first namespace must still open.
--control: the same callers, with no recovery.
"""

import selectors

from budgetkit import *

CALLERS, WATCH_S = 2000, 30
resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= 2 * CALLERS or setup_failed("too few open files are allowed")
with Network() as net:
    feed, other, (node, *lost) = net.create("feed", "--public"), net.create("other", "--public"), net.nodes
    grants = [(feed, grant([os.urandom(31) + b"\1" for _ in range(10_000)])) for _ in range(20)]
    for ns, action in (*grants, (feed, data(b"x")), (other, data(b"x"))):
        Socket(node.port).submit(net.owner.write(ns, action))[0] == "saved" or setup_failed("a write was not saved")
    if not CONTROL:
        time.sleep(1)
        [one.stop() for one in lost]
        for one in lost:
            shutil.rmtree(one.data)
            one.start("--new-disk")
        wait(lambda: all(get(one, "/v1/network")[0] == 200 for one in lost), 30)
        time.sleep(3)
        net.ok("node", "backup", "survivor.kwb", "--config", node.config)
        wait(lambda: net.run("recover", "plan", "survivor.kwb", "--out", "plan", "--timeout", "4s")[0] == 0, 30, 1)
        for step in (
            ("sign", "plan", "--key", "steward"),
            ("recover", "apply", "plan"),
            ("ns", "resume", "feed"),
            ("ns", "resume", "other"),
        ):
            net.ok(*step, "--timeout", "20s")
    request = f"GET /v1/ns/{feed.hex()}/entries?from=3&timeout=5m HTTP/1.1\r\nHost: 127.0.0.1\r\nAccept: text/event-stream\r\n\r\n"
    waiting, answers, end = selectors.DefaultSelector(), [], now() + WATCH_S + 30

    def stream():
        link = socket.create_connection(("127.0.0.1", node.port), 30)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.sendall(request.encode())
        return link

    def crowd():
        while now() < end:
            for key, _ in waiting.select(0.1)[:50]:
                waiting.unregister(key.fileobj), key.fileobj.close()
                waiting.register(stream(), selectors.EVENT_READ)
            time.sleep(0.05)
        [key.fileobj.close() for key in waiting.get_map().values()]

    def reads():
        status, body = get(node, f"/v1/ns/{other.hex()}/entries?from=2&limit=1")
        answers.append(body.get("code", status))
        return status == 200 and body["entries"]

    wait(reads, 20) or setup_failed(f"the other namespace cannot be read before the crowd: {answers}")
    [waiting.register(stream(), selectors.EVENT_READ) for _ in range(CALLERS)]
    callers = background(crowd)
    time.sleep(2)
    answers.clear()
    start, was_served = now(), wait(reads, WATCH_S)
    seen, end = (
        f"beside {CALLERS} callers of one namespace, a reader of another got {answers[-5:]} in {now() - start:.1f} s",
        0,
    )
    callers.join()
    if was_served and not wait(lambda: attempt(lambda: b" 200 " in stream().recv(20)), 30, 0.5):
        finish(True, f"FAULT: no stream opens afterwards; {seen}")
finish(not was_served, f"{'ok' if was_served else 'FAULT'}: {seen}")
