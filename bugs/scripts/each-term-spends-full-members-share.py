"""One member of three is down, and another is just below half its reserve. An app keeps sending large entries, which get `disk_full`. The third member
is restarted, up to 14 times. Reads, revocations and trims must go on. With --control it is not restarted."""

from shelfkit import *
from operatorkit import repair

with Net(3, disk_mib=760, small={"n3"}, before_start=repair(balance=False)) as net:
    roomy, absent, small = net.nodes
    net.create("lot")
    guests = [net.key(f"guest{number}") for number in range(15)]
    net.ok("grant", "lot", *guests)
    over, clients = False, [net.client([small], timeout=10) for _ in range(8)]

    def bid(client):
        while not over:
            try:
                client.write("lot", bytes(1_000_000))
            except keelway.WriteError:
                time.sleep(0.2)

    threads = [background(bid, client) for client in clients for _ in range(8)]
    while free_mib(small) > 275:
        time.sleep(0.005)
    absent.stop(signal.SIGKILL)
    time.sleep(5)
    any(seat["too_full"] for seat in seats(small)) and give_up("n3 was left behind before n2 stopped")
    for restarts, guest in enumerate(guests):
        if restarts and not CONTROL:
            roomy.stop(), roomy.start()
        time.sleep(4)
        code = net.text("revoke", "lot", guest, "--timeout", "20s")[0]
        print(
            f"after {0 if CONTROL else restarts} restarts n3 has {free_mib(small)} MiB free, and a revocation exits {code}",
            flush=True,
        )
        if code:
            break
    over = True
    [thread.join() for thread in threads]
    calls = {
        "read": ("read", "lot", "--from", "last"),
        "revoke": ("revoke", "lot", guest),
        "trim": ("ns", "trim", "lot", "--below", 2),
    }
    codes = {name: net.text(*call, "--timeout", "15s")[0] for name, call in calls.items()}
    print(
        "last, committed, too_full:",
        [(seat["last_index"], seat["commit"], seat["too_full"]) for node in (roomy, small) for seat in seats(node)],
    )
    print("status exits", net.text("status")[0], "; n3's last line:", last_line(small))
    if any(codes.values()):
        absent.start()
        print("with n2 back, a revocation exits", net.text(*calls["revoke"], "--timeout", "30s")[0])
finish(any(codes.values()), f"with the app stopped, these exited {codes}")
