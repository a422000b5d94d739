"""Two owners save a proposed `ns set --max-size`, and then hand the namespace over. One of them repeats `submit`, as `fate` advises.
It exits 5 (`not_yet`) for a change that is saved. --control proposes both limits, so that nothing is copied."""

from recordkit import *


def scene(net):
    net.found()
    for key in ("ann", "ben", "heir"):
        net.run("key", "new", key)

    def agree(file, *args):
        net.run(*args, "--key", "ann", "--propose", file)
        for key in ("ann", "ben"):
            net.run("sign", file, "--key", key)
        return net.run("submit", file, "--key", "ann")

    ns = agree("create", "ns", "create", "lot", "--owners", "ann,ben", "--threshold", 2)["ns"]
    seq = agree("size", "ns", "set", ns, "--max-size", "10GB", *(("--max-age", "none") if CONTROL else ()))["seq"]
    agree("rotate", "ns", "rotate", ns, "heir")
    again = net.command("submit", "size", "--key", "ann")
    return again.returncode != 0, (
        f"the change is entry {seq}, and its repeat exits {again.returncode}: {(again.stdout + again.stderr).strip()}"
    )


main(scene)
