"""One member of three is down, and the disk of another fills with plain writes. Once that disk is below its reserve, no majority can store
more, so data must get `disk_full`, while reads, revocations and trims go on. With --control the absent member runs, on a disk as small.
With --both-small the absent member's disk is as small too, and it is stopped only once data gets `disk_full`."""

from shelfkit import *

BOTH = "--both-small" in sys.argv
with Net(3, disk_mib=600, small={"n2", "n3"} if CONTROL or BOTH else {"n3"}) as net:
    roomy, absent, small = net.nodes
    net.create("lot")
    net.ok("grant", "lot", guest := net.key("guest"))

    def fill():
        while small.alive():
            code, results, _ = net.run("write", "lot", "--lines", "--timeout", "15s", stdin=("x" * 500_000 + "\n") * 24)
            if code:
                return next(result["reason"] for result in results if result["outcome"] != "saved")

    if BOTH:
        print(f"with all running, data gets {fill()} at {free_mib(small)} MiB free", flush=True)
    CONTROL or absent.stop()
    began, reason = now(), fill()
    print(f"after {now() - began:.0f} s data gets {reason}; n3 has {free_mib(small)} MiB free", flush=True)
    died = not small.alive()
    if died:
        print(f"n3 exited {small.child.returncode}: {last_line(small)}")
        print("n3 starts again" if small.start() else f"n3 does not start again: {last_line(small)}", flush=True)
        time.sleep(5)
    calls = {
        "read": ("read", "lot", "--from", "last"),
        "revoke": ("revoke", "lot", guest),
        "trim": ("ns", "trim", "lot", "--below", 10**9),
    }
    codes = {name: net.text(*call)[0] for name, call in calls.items()}
    if died:
        absent.start()
        trim = lambda: (small.alive() or small.start(), net.text(*calls["trim"])[0] == 0)[1]
        print(f"with n2 back, a trim {'is saved' if wait(trim, 45) else 'still fails after 45 s'}", flush=True)
        cured = wait(lambda: (small.alive() or small.start(), free_mib(small) > 256)[1], 30)
        print(
            f"n3 {'gets room again' if cured else 'stays full'}, and has stopped {small.log().count('the disk is full')} times"
        )
finish(died or any(codes.values()), f"data got {reason}, n3 {'exited' if died else 'runs'}, and these exited {codes}")
