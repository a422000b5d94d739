"""Two owners have two proposals open: `ns set --max-size 10GB` and `ns set --max-age none`. They submit the lifting of the age
first. The other proposal then puts the old age back, with no warning, and a bid that was saved after the lifting is dropped.
--control proposes the size only once the age is lifted."""

from recordkit import *

AGE = 8


def scene(net):
    net.found()
    for key in ("ann", "ben"):
        net.run("key", "new", key)

    def propose(file, *args):
        net.run(*args, "--key", "ann", "--propose", file)
        for key in ("ann", "ben"):
            net.run("sign", file, "--key", key)

    propose("create", "ns", "create", "lot", "--owners", "ann,ben", "--threshold", 2, "--max-age", f"{AGE}s")
    ns = net.run("submit", "create", "--key", "ann")["ns"]
    if not CONTROL:
        propose("size", "ns", "set", ns, "--max-size", "10GB")
    propose("lift", "ns", "set", ns, "--max-age", "none")
    net.run("submit", "lift", "--key", "ann")
    bid = net.run("write", ns, "bid", "--key", "ann")["seq"]
    if CONTROL:
        propose("size", "ns", "set", ns, "--max-size", "10GB")
    # A fixed command may turn the stale proposal away.
    done = net.command("submit", "size", "--key", "ann")
    print(f"submit: exit {done.returncode}, output {done.stdout!r}, standard error {done.stderr!r}")
    time.sleep(AGE + 12)
    read = net.command("read", ns, "--from", bid, "--key", "ann")
    age = net.run("ns", "policy", ns, "--key", "ann")["max_age_ms"]
    return read.returncode == 5 or age is not None, (
        f"after `--max-age none` and `--max-size 10GB`, the age is {age} ms, and reading the bid at {bid} "
        f"exits {read.returncode}: {read.stderr.strip()}"
    )


main(scene)
