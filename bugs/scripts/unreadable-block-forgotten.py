"""A node that stops because its disk cannot read old entries starts again, passes every check, and is refused `--new-disk`.

A bad sector, and rot on a file system with checksums, reach a program as an error from `read`. Here one old segment of n1, on an
ext4 image of its own, has its extent block spoilt, so that the kernel fails its reads. Nothing is injected into the node.
With --control a byte of an entry in that segment is changed instead.
"""

from shelfkit import *


def sh(*command):
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


def lead(net, node):
    def step():
        old = next((one for one in net.nodes if one.alive() and any(seat["leads"] for seat in seats(one))), None)
        if old and old is not node:
            token = (old.data / "admin.token").read_text().strip()
            body = json.dumps({"committee": "00/0", "to": node.status()["node"]}).encode()
            headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
            try:
                HTTP.open(urllib.request.Request(f"http://127.0.0.1:{old.admin}/transfer", body, headers), timeout=2)
            except OSError:
                pass
        return old is node

    return wait(step, 15)


with Net(disk_mib=3000, small=["n1"]) as net:
    ns, node = net.create("orders"), net.nodes[0]
    time.sleep(2)
    node.stop(), node.start(), time.sleep(2)  # So that the next segment holds nothing of the roster.
    with net.client() as client:
        for i in range(200):
            client.write(ns, f"NEEDLE{i:03}" + "x" * 1000)
    time.sleep(1)
    node.stop(), node.start(), time.sleep(1), node.stop()
    path = next(path for path in (node.data / "journal").glob("*.segment") if b"NEEDLE020" in path.read_bytes())
    if CONTROL:
        with open(path, "r+b") as file:
            file.seek(path.read_bytes().find(b"NEEDLE020")), file.write(b"X")
    else:
        # The file's extents move to a block of their own, and that block is then spoilt.
        data, mount, image = path.read_bytes(), node.folder / "disk", net.home / "n1.img"
        with open(path, "r+b") as file:
            for block in range(12):
                os.posix_fallocate(file.fileno(), (len(data) // 4096 + 2 * block + 2) * 4096, 4096)
        sh("umount", mount)
        stat = sh("debugfs", "-R", f"stat /data/journal/{path.name}", image)
        block = int(stat.split("(ETB0):")[1].split(",")[0])
        with open(image, "r+b") as file:
            file.seek(block * 4096 + 20), file.write(b"\xff")
        sh("mount", "-o", "loop,errors=continue", image, mount)
    node.start() or give_up("n1 does not start: " + last_line(node))
    stops = healthy = 0
    for _ in range(3):
        lead(net, node) or give_up("n1 does not lead")
        net.ok("read", ns, "--node", node.url)
        if not wait(lambda: not node.alive(), 2):
            break
        stops += 1
        print("n1:", last_line(node))
        if not node.start():
            break
        time.sleep(3)
        checks = ("node", "doctor", "--config", node.config), ("status",), ("node", "ok-to-stop", "n2")
        codes = [net.text(*check)[0] for check in checks]
        print(
            "after the restart doctor, status and `ok-to-stop n2` exit",
            codes,
            "and /readyz is",
            get(node.url + "/readyz")[0],
        )
        healthy += not any(codes)
    stops or give_up("n1 never met the damage")
    if node.alive():
        node.stop()
    is_cured = node.start("--new-disk")
    print("with --new-disk:", last_line(node))
finish(
    bool(healthy) or not is_cured,
    f"n1 stopped over its disk {stops} times, and {healthy} times started again and passed every check; "
    f"--new-disk {'worked' if is_cured else 'was refused'}",
)
