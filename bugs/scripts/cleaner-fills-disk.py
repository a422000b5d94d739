"""Three nodes with disks of 1,850 MiB. Twenty small namespaces and one large one are written side by side until
the network answers disk_full. The owner then deletes the large one (55% of the bytes), as docs/storage.md says to.
Do the nodes stay up, give the space back and take writes again?
--control writes the same bytes, but the large namespace first and the small ones after it. RESTARTS=3 also starts the dead nodes again, three times."""

from shelfkit import *

RESTARTS = int(os.environ.get("RESTARTS", 0))
with Net(disk_mib=1850) as net:
    client = net.client(timeout=20)
    keep = [f"keep{i}" for i in range(20)]
    for name in [*keep, "scratch"]:
        client.create(name)
    blob, saved, full, start = os.urandom(256 << 10), 0, False, now()
    plan = ["scratch" if i % 20 < 11 else keep[(i * 7 + i // 20) % 20] for i in range(7000)]
    if CONTROL:
        plan = sorted(plan[:5200], key=lambda name: name != "scratch") + plan[5200:]
    jobs, lock = iter(plan), threading.Lock()

    def fill():
        global saved, full
        for name in jobs:
            if full or now() > start + 100:
                return
            try:
                client.write(name, blob)
                with lock:
                    saved += 1
            except keelway.WriteError as error:
                full |= error.reason == "disk_full"

    for thread in [background(fill) for _ in range(8)]:
        thread.join()
    if not full or not all(node.alive() for node in net.nodes):
        give_up(f"no disk_full after {saved} writes")
    print(
        f"{saved // 4} MiB saved in {now() - start:.0f} s, then disk_full; free MiB {[free_mib(n) for n in net.nodes]}",
        flush=True,
    )
    print("delete:", net.ok("ns", "delete", "scratch")[0]["outcome"], flush=True)
    start, least = now(), 1 << 30

    def settled():
        global least
        least = min(least, *map(free_mib, net.nodes))
        return all(not n.alive() or free_mib(n) > 800 for n in net.nodes)

    wait(settled, 60)
    dead = [node for node in net.nodes if not node.alive()]
    print(
        f"{now() - start:.0f} s later: least free {least} MiB, now {[free_mib(n) for n in net.nodes]}, exits {[n.child.poll() for n in net.nodes]}"
    )
    for node in dead:
        print(node.name, last_line(node))
    deaths = [len(dead)]
    while dead and len(deaths) <= RESTARTS:
        for node in dead:
            node.start()
        start = now()
        time.sleep(5)
        wait(settled, 60)
        dead = [node for node in net.nodes if not node.alive()]
        deaths.append(len(dead))
        print(
            f"restarted; {now() - start:.0f} s later: free {[free_mib(n) for n in net.nodes]}, exits {[n.child.poll() for n in net.nodes]}",
            flush=True,
        )
    wrote = wait(lambda: net.run("write", "keep0", "x", "--timeout", "3s")[0] == 0, 3 if dead else 15)
    read = net.run("read", "keep1", "--to", "2", "--timeout", "3s")[0] == 0
    finish(
        any(deaths) or not wrote or not read,
        f"after a deletion on full disks {deaths[0]} of 3 nodes exited (after each restart: {deaths[1:]}); "
        f"a write {'is saved' if wrote else 'fails'}, a read {'works' if read else 'fails'}",
    )
