"""`read --app --from next --cursor FILE` must not skip what is written between two runs.

A follower is stopped before its first entry, five writes are saved, and it runs again with the same file.
With --empty the app has no namespace during a first run, which ends by itself. With --control it reads one namespace.
"""

from restorekit import *

with Network() as net:
    is_empty = "--empty" in sys.argv and not CONTROL
    net.create("shop")
    ns = None if is_empty else net.create("orders", "--app", "shop")
    read = ("read", *([ns] if CONTROL else ["--app", "shop"]), "--from", "next", "--cursor", "place")
    first = net.spawn(*read, *["--follow"] * (not is_empty), stdout=subprocess.DEVNULL)
    wait((net.home / "place").exists, 20) or setup_failed("no place was saved")
    time.sleep(5)
    first.terminate()
    first.wait()
    saved = save(net, "saved", 5, ns or net.create("orders", "--app", "shop"))
    with open(net.home / "out", "w") as out:
        code = net.spawn(*read, stdout=out).wait()
    got = (net.home / "out").read_text().count("saved")
finish(got < len(saved), f"the second run exits {code}, with {got} of the {len(saved)} entries saved since the first")
