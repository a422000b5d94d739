"""A reader must be told that nothing remains of a namespace that a recovery lost whole.

The namespace is newer than the backups. After the recovery its owner creates it again, resumes it and writes. A reader
resumes from its cursor, undoes what `diverged` tells it to, and reads on. It must then hold what a new reader gets.
With --control the reader resumes before the namespace is created again.
"""

import keelway
from restorekit import *


def read(cursor: str | None) -> tuple[list[tuple], str]:
    with keelway.connect([node.url for node in net.nodes], net.id, key=keelway.Key.generate()) as client:
        reader = client.read(ns, resume=cursor)
        return [(entry.seq, entry.kind, entry.time, entry.data) for entry in reader], reader.cursor


def divergence(cursor: str) -> keelway.Diverged:
    try:
        read(cursor)
    except keelway.Diverged as error:
        return error
    finish(True, "the reader is not told of its loss")


with Network(3) as net:
    copy_folders(net, "old")
    ns = net.ok("ns", "create", "orders", "--public")[0]["ns"]
    save(net, "lost", 5)
    held, cursor = read(None)
    restore(net, "old")
    told = divergence(cursor) if CONTROL else None
    net.run("ns", "create", "orders")
    net.ok("ns", "resume", "orders")
    net.ok("ns", "set", "orders", "--public")
    save(net, "new", 5)
    told = told or divergence(cursor)
    held, log = held[: told.kept] + read(told.cursor)[0], read(None)[0]
finish(held != log, f"told to keep {told.kept}, the reader's first entry is {held[0]}, and the log's is {log[0]}")
