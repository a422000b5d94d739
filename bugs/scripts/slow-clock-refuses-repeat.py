"""On a machine whose clock is 20 s slow, `ns create --close-at 1h` and `ns set --close-at 1h --id` are saved, and are told
`refused` when they are repeated. It needs FAKETIME_LIB. --control has a true clock."""

from recordkit import *


def scene(net):
    net.found()
    net.env |= {"LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME": "+0" if CONTROL else "-20",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}  # fmt: skip
    codes = []
    for command in (["create", "lot"], ["set", "lot", "--id", "extension"]):
        net.run("ns", *command, "--close-at", "1h")
        again = net.command("ns", *command, "--close-at", "1h")
        print(again.stdout.strip(), again.stderr.strip())
        codes.append(again.returncode)
    return any(codes), f"the repeats of a saved `ns create` and a saved `ns set` exit {codes}"


main(scene)
