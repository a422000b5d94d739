"""`read --cursor FILE >> OUT` must leave each entry in OUT as a line, and no line that no entry had.

First a follow with --json appends to a disk that fills. Space is freed, and the same command runs again.
Then a read of a backlog gets SIGTERM several times and is run again each time.
An entry may come twice, and the torn start of one may stay as a line of its own.
With --control the disk has room, and no signal is sent.
"""

from restorekit import *

with Network() as net:

    def read(name, path, *flags):
        with open(path, "ab") as out:
            return net.spawn("read", name, "--cursor", f"{name}.cursor", *flags, stdout=out)

    def number_of(line):
        try:
            return json.loads(line)["seq"]
        except ValueError:
            return None

    net.create("orders"), net.create("amounts")
    disk = net.home / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", disk], check=True)
    try:
        (disk / "other").write_bytes(bytes(0 if CONTROL else 60 << 10))
        follower, saved = read("orders", disk / "out", "--json", "--follow"), {}
        for _ in range(40):
            saved |= save(net, "bid", 1)
            time.sleep(0.05)
        follower.terminate(), follower.wait()
        (disk / "other").unlink()
        code = read("orders", disk / "out", "--json").wait()
        lines = (disk / "out").read_text().splitlines()
    finally:
        subprocess.run(["umount", "-l", disk])
    missing = sorted(set(saved) - set(map(number_of, lines))) if code == 0 else []

    amounts = [f"{number:05000}" for number in range(5000)]
    net.ok("write", "amounts", "--lines", "--timeout", "30s", stdin="".join(f"{one}\n" for one in amounts))
    out = net.home / "out"
    for _ in range(0 if CONTROL else 8):
        reader = read("amounts", out, "--json")
        size = out.stat().st_size
        while reader.poll() is None and out.stat().st_size < size + 10_000:
            pass
        reader.terminate(), reader.wait()
    read("amounts", out, "--json").wait()
    joined = [line for line in out.read_text().splitlines() if line.rfind('{"seq"') > 0]
finish(
    bool(missing or joined),
    f"after a full disk the next run exits {code}, and no line holds entries {missing}; "
    f"SIGTERM left {len(joined)} lines that join two entries",
)
