"""A write is saved under the name `creation:lot=17`. `fate` takes that name for the ID of an unfinished `ns create`, and says that it is not saved.
--control uses the name `creation-lot=17`."""

from recordkit import *

NAME = "creation-lot=17" if CONTROL else "creation:lot=17"


def scene(net):
    net.found()
    net.run("ns", "create", "lots")
    seq = net.run("write", "lots", "a new lot", "--id", NAME)["seq"]
    fate = net.command("fate", "lots", "--id", NAME)
    return fate.returncode != 0, f"saved at {seq}; `fate --id {NAME}` exits {fate.returncode}: {fate.stdout.strip()}"


main(scene)
