"""One namespace takes 15 MB/s and is trimmed every second, so it never holds more than a few seconds of data.
Beside it, small work queues are trimmed after each entry, about RATE times a second in all.
Does the space of the dropped data come back while that goes on? --control leaves the queues' trims out."""

from shelfkit import *

SECONDS, RATE = int(os.environ.get("LOAD_SECONDS", 70)), int(os.environ.get("RATE", 400))
with Net() as net:
    client, blob = net.client(timeout=20), os.urandom(256 << 10)
    client.create("stream")
    end, counts = now() + SECONDS, {"stream": 0, "trims": 0}

    def stream():
        start, trimmed_at = now(), now()
        while now() < end:
            with client.writer("stream") as writer:
                for _ in range(6):
                    last = writer.write(blob)
            counts["stream"] += 6
            if now() > trimmed_at + 1:
                client.trim("stream", last.result().seq)
                trimmed_at = now()
            time.sleep(max(0, start + counts["stream"] / 60 - now()))

    def queue(name, gap):
        client.create(name)
        due = now()
        while now() < end:
            seq = client.write(name, "job").seq
            if not CONTROL:
                client.trim(name, seq + 1)
                counts["trims"] += 1
            due += gap
            time.sleep(max(0, due - now()))

    threads = [background(stream), *(background(queue, f"queue{i}", 16 / RATE) for i in range(16))]
    sizes = []
    while now() < end:
        time.sleep(min(10, max(0, end - now())))
        sizes.append([used_mib(node) for node in net.nodes])
        print(
            f"written {counts['stream'] // 4} MiB, {counts['trims']} small trims; data folders {sizes[-1]} MiB",
            flush=True,
        )
    for thread in threads:
        thread.join()
    time.sleep(15)
    print("15 s after the load:", [used_mib(node) for node in net.nodes], "MiB")
    held, written = max(sizes[-1]), counts["stream"] // 4
    finish(held > 450, f"{written} MiB written, under 40 MiB of it untrimmed, and a data folder holds {held} MiB")
