"""ONE connection with no key asks for single entries of a public namespace, and is slow to take the answers.

docs/limits.md: replies that clients have not read take at most 512 MiB a node, and those clients are disconnected.
The namespace was filled by a plain `write --lines`. The script stops at 2 GiB, or after 40,000 reads.
--control: the same reads, with the answers taken as they come.
"""

from stresslib import *

CONTROL, READS, STOP_MIB, PROMISED_MIB = "--control" in sys.argv, 40_000, 2048, 512
try:
    with Network() as net:
        ns = net.create("feed", "--public")
        net.ok("write", "feed", "--lines", "--timeout", "30s", stdin=(b"x" * 500 + b"\n") * 60_000)
        times = [entry["time"] for entry in net.ok("read", "feed", "--from", "30000", "--to", "50000")]
        seq = 30000 + times.index(max(set(times), key=times.count))  # an entry of a full batch
        node = net.nodes[0]
        time.sleep(3)
        before, asked, held, dropped = node.mib(), 0, 0, False
        link = Socket(node.port, receive_buffer=None if CONTROL else 4096)

        def take():
            try:
                while True:
                    link.message()
            except (OSError, ValueError):
                pass

        if CONTROL:
            threading.Thread(target=take, daemon=True).start()
        end = now() + 60
        try:
            while asked < READS and held < STOP_MIB and now() < end:
                link.send(b"".join(query(asked + i, ns, read_from(seq, 1)) for i in range(50)))
                asked += 50
                time.sleep(0.025)
                held = max(held, node.mib() - before)
        except OSError:
            dropped = True
        time.sleep(5)
        held = max(held, node.mib() - before)
        dropped = dropped or node.metric("slow_clients_total") > 0
        later = node.mib() - before
except (RuntimeError, OSError) as error:
    print(f"setup failed: {error}")
    sys.exit(2)
stands = held > 2 * PROMISED_MIB
finish(
    stands,
    f"{'FAULT' if stands else 'ok'}: one keyless connection, {asked} reads of one 500-byte entry: the node grew by {held} MiB "
    f"({later} MiB 5 s later; promised at most {PROMISED_MIB} for all clients); client dropped: {dropped}",
)
