"""Ann and ben, two of three owners, save a grant. Ben is later rotated out and revoked. His `fate` then says "not saved, and never
will be" of that grant, with exit 3. Before the revocation it says "not so far". The documents give 0, or 4 if he may not read.
--control makes the namespace public."""

from recordkit import *


def scene(net):
    net.found()
    for key in ("ann", "ben", "cat", "dan", "bidder"):
        net.run("key", "new", key)

    def jointly(signers, *args):
        net.run(*args, "--key", "ann", "--propose", file := f"p{time.monotonic_ns()}")
        for key in signers:
            net.run("sign", file, "--key", key)
        return net.run("submit", file, "--key", "ann")

    public = ["--public"] if CONTROL else []
    ns = jointly(("ann", "ben"), "ns", "create", "lot", "--owners", "ann,ben,cat", "--threshold", 2, *public)["ns"]
    grant, codes = jointly(("ann", "ben"), "grant", ns, "bidder"), []

    def fate(when):
        done = net.command("fate", ns, "--id", grant["id"], "--key", "ben")
        print(f"{when}: exit {done.returncode}: {done.stdout.strip()}{done.stderr.strip()}")
        codes.append(done.returncode)

    fate("as an owner")
    jointly(("ann", "cat"), "ns", "rotate", ns, "ann,cat,dan", "--threshold", 2)
    fate("rotated out")
    jointly(("ann", "cat"), "revoke", ns, "ben", "--ungranted")
    fate("revoked")
    return any(
        code in (3, 5) for code in codes
    ), f"of the grant that ben signed, saved at {grant['seq']}, his `fate` exits {codes}"


main(scene)
