"""The backup of a member that is too full to follow must hold the entries that it has.

100 writes are saved on all members, and one member's disk then fills. The owner trims the first 9 entries, as that member's
log advises. Its backup must still hold the rest: `export --backup` gives them, or `verify` counts them. The trimmed
payloads must still leave its files. With --control nothing is trimmed.
"""

from recordkit import *


def scene(net):
    *_, full = nodes = net.found(small_disks=True)
    committee = net.place(net.run("ns", "create", "lot")["ns"], nodes)
    net.run("ns", "create", "other")
    bids = [f"<bid {seq}>" for seq in range(2, 102)]
    net.command("write", "lot", "--lines", stdin="\n".join(bids) + "\n").check_returncode()
    owed = bids[8:]

    def back_up(name):
        said = net.command("node", "backup", f"{name}.kwb", "--config", full.folder / "node.toml", "--replace")
        failed = net.command("export", "lot", "--backup", f"{name}.kwb", "--out", name, "--replace").returncode
        export = b"" if failed else (net.folder / name).read_bytes()
        if failed and name.startswith("after") and verified(name) >= verified("behind") - 9:
            return len(owed), said
        return sum(bid.encode() in export for bid in owed), said

    def verified(name):
        done = net.command("verify", f"{name}.kwb", "--json")
        return 0 if done.returncode else json.loads(done.stdout)["entries"]

    def is_erased():
        return subprocess.run(["grep", "-rqaF", bids[0], full.data], capture_output=True).returncode == 1

    until("the member has all", lambda: back_up("before")[0] == len(owed))
    full.leave_free(200)
    until(
        "it is left behind", lambda: net.command("write", "other", "more") and full.replica(committee).get("too_full")
    )
    until("the full member has all", lambda: back_up("behind")[0] == len(owed) and verified("behind"))
    CONTROL or net.run("ns", "trim", "lot", "--below", 10)
    end = time.monotonic() + 80
    for second in range(80):
        time.sleep(1)
        is_over = second >= 19 and (CONTROL or is_erased())
        kept, said = back_up(f"after{second}")
        if kept < len(owed) or is_over or time.monotonic() > end:
            break
    if kept == len(owed) and not (CONTROL or is_erased()):
        return True, "80 s after the trim, the full member still holds the trimmed payloads"
    return kept < len(owed), (
        f"the backup exits {said.returncode} and gives {kept} of the {len(owed)} writes that were not trimmed: {said.stdout.strip()}"
    )


main(scene)
