"""Two `ns set` commands that overlap: one lifts --max-age, the other sets only --max-size. Both say `saved`, the lifted age
comes back, and bids written after the lifting are dropped. --control runs the two commands one after the other."""

from recordkit import *

LOTS, AGE = 12, 8


def scene(net):
    net.found()
    lots = [f"lot{i}" for i in range(LOTS)]
    for lot in lots:
        net.run("ns", "create", lot, "--max-age", f"{AGE}s")
    for lot in lots:
        running = []
        for flags in (["--max-age", "none"], ["--max-size", "10GB"]):
            running.append(
                subprocess.Popen([net.binary, "ns", "set", lot, *flags], env=net.env, stdout=subprocess.DEVNULL)
            )
            if CONTROL:
                running[-1].wait()
        # A fixed command may refuse the loser of the race. It is then simply repeated.
        for child in running:
            if child.wait():
                subprocess.run(child.args, env=net.env, check=True, stdout=subprocess.DEVNULL)
    bids = {lot: net.run("write", lot, "bid")["seq"] for lot in lots}
    time.sleep(AGE + 12)
    lost = [lot for lot in lots if net.command("read", lot, "--from", bids[lot]).returncode == 5]
    policies = [net.run("ns", "policy", lot) for lot in lots]
    aged, unsized = sum(p["max_age_ms"] is not None for p in policies), sum(p["max_bytes"] is None for p in policies)
    if lost:
        print(net.command("read", lost[0], "--from", bids[lost[0]]).stderr.strip())
    return bool(lost or aged or unsized), (
        f"`--max-age none` and `--max-size 10GB` were both saved in {LOTS} lots: {aged} have the old age again, "
        f"{len(lost)} dropped a bid written afterwards, and {unsized} lost the size limit"
    )


main(scene)
