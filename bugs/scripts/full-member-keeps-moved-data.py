"""One namespace fills a member's small disk, until that member is too full to follow. The operator moves the namespace to three other nodes,
and its owner then deletes it. The member must get its space back and count again. With --control the move comes a little sooner,
when the disk is below its reserve but the member still follows. With --keep the namespace is moved and not deleted."""

from shelfkit import *
from operatorkit import configs, repair

with Net(
    6, disk_mib=620, small={"n3"}, found=("--no-tickets", "--members", "3"), before_start=repair(dead_after="20s")
) as net:
    small = net.nodes[2]
    for number in range(100):
        net.create(big := f"big{number}")
        if "n3" in (home := net.ok("ns", "show", big)[0]["members"]):
            break
    behind = lambda: [seat["committee"] for seat in seats(small) if seat["too_full"]]
    with net.client() as client:
        while not (free_mib(small) < 330 if CONTROL else behind()):
            for _ in range(8):
                client.write(big, bytes(1_000_000))
    print(f"n3 has {free_mib(small)} MiB free, and is too full for {behind()}", flush=True)
    away = [node.name for node in net.nodes if node.name not in home]
    net.ok("ns", "move", big, "--to", ",".join(away), "--config", configs(net), "--timeout", "90s")
    time.sleep(3)
    "--keep" in sys.argv or net.ok("ns", "delete", big)
    is_cured = lambda: free_mib(small) > 512 and not behind()
    if not wait(is_cured, 60):
        print(net.text("status")[1], "restarting n3", flush=True)
        small.stop()
        small.start() or give_up("n3 did not start")
        net.ok("ns", "create", "-", stdin="".join(f"other{number}\n" for number in range(50)))
    cured = wait(is_cured, 30)
    used = {node.name: used_mib(node) for node in net.nodes}
    said = f"after the move n3 has {free_mib(small)} MiB free, and is too full for {behind()}; MiB in use: {used}"
finish(not cured, said)
