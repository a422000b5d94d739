"""Two of three owners must sign. Ann and Ben sign one copy of a proposal, and Ann and Cat another. Both are submitted, and both are told "saved".
`fate` then tells Cat, a current owner who signed it, that the ID which her `submit` printed is not saved. --control submits her copy first."""

from recordkit import *


def scene(net):
    net.found()
    for key in ("ann", "ben", "cat", "bidder"):
        net.run("key", "new", key)
    net.run("ns", "create", "lot", "--owners", "ann,ben,cat", "--threshold", 2, "--key", "ann", "--propose", "create")
    for key in ("ann", "ben"):
        net.run("sign", "create", "--key", key)
    ns = net.run("submit", "create", "--key", "ann")["ns"]
    net.run("grant", ns, "bidder", "--key", "ann", "--propose", "grant")
    net.run("sign", "grant", "--key", "ann")
    for key in ("cat", "ben") if CONTROL else ("ben", "cat"):
        shutil.copy(net.folder / "grant", net.folder / key)
        net.run("sign", key, "--key", key)
        told = net.run("submit", key, "--key", key)
        print(f"{key} submits: {told['outcome']} at {told['seq']}, ID {told['id']}")
    done = net.command("fate", ns, "--id", told["id"], "--key", "cat")
    return (
        done.returncode != 0,
        f"Cat's `fate` of the change that is saved at {told['seq']} exits {done.returncode}: {done.stdout.strip()}",
    )


main(scene)
