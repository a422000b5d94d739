"""Owners ann, ben and cat (two must sign) replace ben with dan by a proposal that ann and ben sign. It is saved. Ann repeats
`submit`, as after a lost answer, and is told `refused`, "not in the log, and it never will be". Without --expect-seq she is told
`not_yet`, and `refused` once the proposal has lapsed. --control has ann and cat sign, who both stay owners."""

from recordkit import *


def scene(net):
    net.found()
    for key in ("ann", "ben", "cat", "dan"):
        net.run("key", "new", key)

    def submit(file):
        done = net.command("submit", file, "--key", "ann", "--json")
        print(f"submit {file}: exit {done.returncode} {done.stdout.strip()}")
        return json.loads(done.stdout)

    def propose(file, *args):
        net.run(*args, "--key", "ann", "--propose", file)
        for key in ("ann", "cat" if CONTROL else "ben"):
            net.run("sign", file, "--key", key)
        if (first := submit(file))["outcome"] != "saved":
            raise RuntimeError(f"{file} was not saved")
        return first

    repeats = []
    for name, flags, pause in (("exact", ["--expect-seq", 2], 0), ("plain", [], 0), ("lapsed", ["--expires", "5s"], 7)):
        ns = propose(f"{name}.create", "ns", "create", name, "--owners", "ann,ben,cat", "--threshold", 2)["ns"]
        first = propose(name, "ns", "rotate", ns, "ann,cat,dan", "--threshold", 2, *flags)
        time.sleep(pause)
        repeats.append((name, first["seq"], submit(name)))
    wrong = [f"{name}: {again['outcome']} ({again['reason']})" for name, seq, again in repeats if again["seq"] != seq]
    return bool(wrong), f"{len(wrong)} of {len(repeats)} saved rotations were denied when submitted again: {wrong}"


main(scene)
