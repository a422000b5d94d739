"""A member on a link of 4 Mbit/s returns to 8 committees, each of which has trimmed 60,000 entries meanwhile, as in thin-link-restarts-trimmed-copies.
Here each committee has another leader, so the parts share the link and do not queue. With --control one node leads them all."""

from concurrent.futures import ThreadPoolExecutor

from recordkit import *

COMMITTEES, ENTRIES, MBIT, WATCH = 8, 480_000, int(os.environ.get("MBIT", 4)), int(os.environ.get("WATCH", 170))


def scene(net):
    signal.alarm(WATCH + 240)
    member, *others = nodes = net.found(COMMITTEES + 1, small_disks=True)
    configs = ",".join(str(node.folder / "node.toml") for node in nodes)
    lots = [net.run("ns", "create", f"lot{index}")["ns"] for index in range(COMMITTEES)]
    seats = {
        ns: [others[0 if CONTROL else at], member, others[-1 if CONTROL else at - 1]] for at, ns in enumerate(lots)
    }
    for ns in lots:
        net.run(
            "ns", "move", ns, "--to", ",".join(node.name for node in seats[ns]), "--config", configs, "--timeout", "60s"
        )
    committees = {net.place(ns, seats[ns]): seats[ns][0] for ns in lots}
    member.stop(signal.SIGTERM)

    def fill_and_trim(ns):
        done = net.command("write", ns, "--lines", "--node", seats[ns][0].url, stdin="b\n" * (ENTRIES // COMMITTEES))
        assert not done.returncode, done.stderr
        net.run("ns", "trim", ns, "--below", 10**9)

    list(ThreadPoolExecutor(4).map(fill_and_trim, lots))
    time.sleep(6)
    for node in others:  # So they hold no log for the member, as after 128 MiB of writes.
        node.stop(signal.SIGTERM), node.start()
        until("it runs", node.status), until("all have leaders", lambda: all(net.seat(ns) for ns in lots))
    for ns in lots:
        net.place(ns, seats[ns])
    wanted = {committee: leader.replica(committee)["applied"] for committee, leader in committees.items()}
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
        held = member.status().get("replicas", ())
        level = sum(seat["applied"] >= wanted.get(seat["committee"], float("inf")) for seat in held)
    sent = int(subprocess.getoutput("tc -s class show dev lo").split("Sent ")[1].split()[0])
    return level < COMMITTEES, (
        f"after {time.monotonic() - began:.0f} s at {MBIT} Mbit/s the member is level in {level} of {COMMITTEES} committees; "
        f"it began {member.log().count('catching up')} copies, and was sent {sent / 1e6:.0f} MB"
    )


main(scene)
