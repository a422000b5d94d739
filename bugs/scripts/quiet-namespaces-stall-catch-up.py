"""A committee holds QUIET namespaces that nobody writes, and one that takes 12 MB/s. Links between nodes have a
round trip of 40 ms. One follower is stopped for 15 s. Does it catch up while the load goes on?
--control has 1,000 quiet namespaces, and is the same in all else."""

from catchupkit import *

QUIET = 1000 if CONTROL else int(os.environ.get("QUIET", 300_000))
with Net() as net:
    ns, start = net.create("feed"), now()
    (net.home / "names").write_text("".join(f"room{i}\n" for i in range(QUIET)))
    fill = net.spawn("ns", "create", "-", "--timeout", "60s", stdin=open(net.home / "names"), stdout=subprocess.DEVNULL)
    if not wait(lambda: fill.poll() is not None, 80) or fill.returncode:
        give_up(f"the namespaces were not made in time: {fill.poll()}")
    print(f"{QUIET} namespaces in {now() - start:.0f} s", flush=True)
    judge_return(net, ns, one_way_s=0.02)
