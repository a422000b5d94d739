"""Two owners prepare two proposals and fix their order with --expect-seq: `--max-age none` as entry 2, `--max-size 10GB` as entry 3.
`submit` does not check the second, which puts the old age back in silence, and a later bid is dropped. --control gives no numbers."""

from recordkit import *

AGE = 8


def scene(net):
    net.found()
    for key in ("ann", "ben"):
        net.run("key", "new", key)

    def propose(file, *args, number=None):
        net.run(*args, *(("--expect-seq", number) if number and not CONTROL else ()), "--key", "ann", "--propose", file)
        for key in ("ann", "ben"):
            net.run("sign", file, "--key", key)

    propose("create", "ns", "create", "lot", "--owners", "ann,ben", "--threshold", 2, "--max-age", f"{AGE}s")
    ns = net.run("submit", "create", "--key", "ann")["ns"]
    propose("lift", "ns", "set", ns, "--max-age", "none", number=2)
    propose("size", "ns", "set", ns, "--max-size", "10GB", number=3)
    net.run("submit", "lift", "--key", "ann")
    done = net.command("submit", "size", "--key", "ann")
    print(f"submit: exit {done.returncode}, output {done.stdout!r}, standard error {done.stderr!r}")
    bid = net.run("write", ns, "bid", "--key", "ann")["seq"]
    time.sleep(AGE + 12)
    read = net.command("read", ns, "--from", bid, "--key", "ann")
    age = net.run("ns", "policy", ns, "--key", "ann")["max_age_ms"]
    return (
        age is not None,
        f"the age is {age} ms, and reading the bid at {bid} exits {read.returncode}: {read.stderr.strip()}",
    )


main(scene)
