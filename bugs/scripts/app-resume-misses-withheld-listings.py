"""`ns resume --app` "resumes all of an app" (docs/clients.md), also the lots whose listings a recovery has withheld.

The steps: the house creates lots in an app, one after another on several threads. The power is cut on one follower, and a moment
later on the others, which lose their disks. The stewards recover from the survivor's backup, and the house runs `ns resume --app`.
If that exits 0, every lot in `app list` must take a bid. A cut can fall between two listings, so there are up to eight networks.
With --control the house stops two seconds before each cut.

The cause: `resume_app` in crates/keelway/src/commands/resume.rs reads the catalog's listings before it resumes the catalog. The
resumption then saves the survivor's last listings, and the command never reads those.
"""

from decreekit import *


def attempt():
    with Network(3, THREE, STILL) as net:
        app = net.create("house")
        leader = net.leader("house")
        survivor = next(node for node in net.nodes if node is not leader)
        lost = [node for node in net.nodes if node is not survivor]
        done = threading.Event()

        def create(thread):
            for number in range(10_000):
                if (
                    done.is_set()
                    or net.text("ns", "create", f"lot-{thread}-{number}", "--app", app, "--timeout", "2s")[0]
                ):
                    return

        net.ok("ns", "create", "first", "--app", app)
        threads = [background(create, thread) for thread in range(12)]
        time.sleep(1.5)
        if CONTROL:
            done.set()
            time.sleep(2)
        cut_power([survivor])
        cut_power(lost)
        done.set()
        [thread.join() for thread in threads]
        power_on(net.nodes, on_new_disks=lost)
        made = must_recover(net, nightly(net, [survivor]))
        code, out, why = net.text("ns", "resume", app, "--app")
        code and setup_failed(f"`ns resume --app` exits {code}: {why}")
        lots = [lot["ns"] for lot in net.ok("app", "list", app)]
        told = [net.run("write", lot, "bid")[1][0] for lot in lots]
        if barred := [one["reason"] for one in told if one["outcome"] != "saved"]:
            finish(
                True,
                f"`ns resume --app` exits 0, and {len(barred)} of the {len(lots)} listed lots answer {set(barred)}; it took {tries + 1} cuts",
            )
        return any(one["ns"] == app for one in made["withheld"])


for tries in range(2 if CONTROL else 8):
    if attempt():
        finish(False, "the lots whose listings were withheld take bids")
CONTROL or setup_failed("no recovery withheld a listing")
finish(False, "every listed lot takes bids")
