"""One follower of a quiet namespace stops reading. A neighbour on the same committee is busy.

The follower is owed 800 entries of two bytes. docs/limits.md keeps 4 MiB of live pages for it. It needs 2.5 GB of disk.
--control: the follower disconnects first.
"""

from stresslib import *

ROUNDS, ALLOWED_MIB = 800, 256
try:
    with Network() as net:
        busy = net.create("busy")
        committee = lambda ns: net.ok("ns", "show", ns.hex())[0]["committee"]
        quiet = next(
            ns for ns in (net.create(f"quiet {n}", "--public") for n in range(300)) if committee(ns) == committee(busy)
        )
        node = net.roles(busy)[0]
        net.ok("write", quiet.hex(), "--lines", stdin=(b"x" * 1_000_000 + b"\n") * 8)
        reader = Socket(node.port, receive_buffer=4096)
        reader.send(query(1, quiet, b"\1"))
        reader.message()
        reader.send(b"".join(query(2 + i, quiet, read_from(3 + i, 1)) for i in range(8)))  # fills the kernel's buffers
        if "--control" in sys.argv:
            reader.close()
        time.sleep(3)
        before, writer, blob = node.mib(), Socket(node.port), os.urandom(300_000)
        for turn in range(ROUNDS):
            writes = [net.owner.write(busy, data(blob)) for _ in range(3)] + [net.owner.write(quiet, data(b"hi"))]
            writer.send(b"".join(write_request(4 * turn + at, write) for at, write in enumerate(writes)))
            answered = 0
            while answered < len(writes):
                answered += len(writer.answers())
        time.sleep(12)
        held = node.mib() - before
except (RuntimeError, OSError) as error:
    print(f"setup failed: {error}")
    sys.exit(2)
stands = held > ALLOWED_MIB
finish(
    stands,
    f"{'FAULT' if stands else 'ok'}: {ROUNDS} entries of two bytes in a quiet namespace; 12 s after the last write the node holds {held} MiB more",
)
