"""A member on a link of 10 Mbit/s returns to 8 committees, each of which has trimmed 60,000 entries meanwhile. Their IDs are 27 MB, or 25 s of
that link, but the copies time out and begin again without end. With --control as many IDs are in 2 committees."""

from concurrent.futures import ThreadPoolExecutor

from recordkit import *

COMMITTEES, ENTRIES, MBIT, WATCH = 2 if CONTROL else 8, 480_000, 10, 90


def scene(net):
    signal.alarm(WATCH + 240)
    leader, member, other = nodes = net.found(small_disks=True)
    configs = ",".join(str(node.folder / "node.toml") for node in nodes)
    lots = [net.run("ns", "create", f"lot{index}")["ns"] for index in range(COMMITTEES)]
    for ns in lots:
        net.run("ns", "move", ns, "--to", "n0,n1,n2", "--config", configs, "--timeout", "60s")
    committees = [net.place(ns, nodes) for ns in lots]
    member.stop(signal.SIGTERM)

    def fill_and_trim(ns):
        net.command(
            "write", ns, "--lines", "--node", leader.url, stdin="b\n" * (ENTRIES // COMMITTEES)
        ).check_returncode()
        net.run("ns", "trim", ns, "--below", 10**9)

    list(ThreadPoolExecutor(4).map(fill_and_trim, lots))
    time.sleep(6)
    for node in leader, other:  # So they hold no log for the member, as after 128 MiB of writes.
        node.stop(signal.SIGTERM), node.start()
        until("all have leaders", lambda: all(net.seat(ns) for ns in lots))
    wanted = {committee: leader.replica(committee)["applied"] for committee in committees}
    subprocess.run(
        f"ip link set lo mtu 1500 gso_max_size 8000 && tc qdisc add dev lo root handle 1: htb"
        f" && tc class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit quantum 1514 && tc qdisc add dev lo parent 1:1 bfifo limit 200k"
        f" && tc filter add dev lo parent 1: protocol ip u32 match ip dst {member.host} flowid 1:1",
        shell=True,
        check=True,
    )
    member.start()
    began, level = time.monotonic(), 0
    while level < COMMITTEES and time.monotonic() < began + WATCH:
        time.sleep(1)
        seats = member.status().get("replicas", ())
        level = sum(seat["applied"] >= wanted.get(seat["committee"], float("inf")) for seat in seats)
    sent = int(subprocess.getoutput("tc -s class show dev lo").split("Sent ")[1].split()[0])
    return level < COMMITTEES, (
        f"after {time.monotonic() - began:.0f} s the member is level in {level} of {COMMITTEES} committees; "
        f"it began {member.log().count('catching up')} copies, and was sent {sent / 1e6:.0f} MB"
    )


main(scene)
