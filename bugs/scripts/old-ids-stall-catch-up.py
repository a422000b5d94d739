"""A namespace with a retention has had IDS small writes in its life, and now takes 12 MB/s. Links between nodes have a
round trip of 100 ms. One follower is stopped for 15 s. Does it catch up while the load goes on?
--control gives that past to another namespace, and is the same in all else."""

from catchupkit import *

IDS = int(os.environ.get("IDS", 1_500_000))
with Net() as net:
    ns = net.create("feed", "--max-size", "5MB")
    net.create("other", "--max-size", "5MB")
    start, past = now(), "other" if CONTROL else "feed"
    (net.home / "lines").write_text("x\n" * (IDS // 4))
    fills = [
        net.spawn(
            "write", past, "--lines", "--timeout", "60s", stdin=open(net.home / "lines"), stdout=subprocess.DEVNULL
        )
        for _ in range(4)
    ]
    if not wait(lambda: all(one.poll() is not None for one in fills), 85) or any(one.returncode for one in fills):
        give_up(f"the past was not written in time: {[one.poll() for one in fills]}")
    print(f"{IDS} writes to `{past}` in {now() - start:.0f} s", flush=True)
    judge_return(net, ns, one_way_s=0.05)
