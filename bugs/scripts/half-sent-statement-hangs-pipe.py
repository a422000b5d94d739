"""A pipe must leave a connection that has gone silent, when the database takes new ones.

A TCP proxy stands before PostgreSQL. One connection goes silent behind it, in the middle of a batch of 100 KB, and all
others work. The pipe follows with `--timeout 3s`, and has 45 s. With --control the silence begins just before that batch.
"""

import contextlib
import socket
import threading

from connectorskit import *

armed, muted = threading.Event(), threading.Event()


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def pump(source, sink):
    with contextlib.suppress(OSError):
        while part := source.recv(1 << 20):
            if armed.is_set() and not muted.is_set() and len(part) > 10_000:
                muted.set()
                sink.sendall(b"" if CONTROL else part[:10_000])
                while source.recv(1 << 20):
                    pass
                break
            sink.sendall(part)
        sink.shutdown(socket.SHUT_RDWR)


def serve(listener):
    with contextlib.suppress(OSError):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", db.port))
            background(pump, near, far), background(pump, far, near)


with Network() as net, Postgres() as db:
    background(serve, listener := socket.create_server(("127.0.0.1", 0)))
    pipe = ("pipe", "--app", "house", "--group", "books", "--to", db.url_of(listener.getsockname()[1]))
    lots(net, "lot")
    net.ok(*pipe)
    saved = save(net, "b" * 1000, 100, "lot")
    armed.set()
    worker = start(net, *pipe, "--follow", "--timeout", "3s")
    muted.wait(20) or setup_failed("no batch came")
    wait(lambda: has_ended(worker) or len(db.data()) == len(saved), 45)
    rows = len(db.data())
    states = db.sql("select state, wait_event from pg_stat_activity where starts_with(query, '/*')")
    seen = f"{rows} of {len(saved)} bids are booked. The server shows {states}, and the pipe said {worker.said()!r}"
finish(rows != len(saved), seen)
