"""COUNT quiet namespaces have a retention of 30 days, so nothing in them is due. Eight others have one of 1 s, and are written
now and then. How long is their data served? Retention is promised to run every 5 s. --control gives the quiet ones no retention."""

from shelfkit import *

COUNT = int(os.environ.get("COUNT", 400_000))
with Net() as net:
    start = now()
    (net.home / "names").write_text("".join(f"room{i}\n" for i in range(COUNT)))
    fill = net.spawn(
        "ns",
        "create",
        "-",
        *([] if CONTROL else ["--max-age", "30d"]),
        "--timeout",
        "60s",
        stdin=open(net.home / "names"),
        stdout=subprocess.DEVNULL,
    )
    if not wait(lambda: fill.poll() is not None, 95) or fill.returncode:
        give_up(f"the namespaces were not made in time: {fill.poll()}")
    print(f"{COUNT} namespaces in {now() - start:.0f} s", flush=True)
    names, client = [f"brief{i}" for i in range(8)], net.client()
    for name in names:
        net.create(name, "--max-age", "1s")
    seqs, start, served = {name: client.write(name, "secret").seq for name in names}, now(), {}
    while seqs and now() < start + 60:
        for name, seq in list(seqs.items()):
            try:
                [entry] = client.read(name, seq, seq)
                served[name] = round(now() - start)
            except keelway.Trimmed:
                del seqs[name]
        time.sleep(0.5)
    finish(
        max(served.values(), default=0) > 15, f"data with a retention of 1 s was served for {sorted(served.values())} s"
    )
