"""A payload that was deleted under 0.4.0 must leave a member's files once that has room after the upgrade.

One member has 100 MiB free as it is upgraded, and gets 1,000 MiB after 40 s. It then has 120 s, with no writes.
With --control it has that room from the start. It needs KEELWAY_0_4_BIN.
"""

from chorekit import *

MARK, NEW = "a secret payload", os.environ["KEELWAY_BIN"]
use_binary(os.environ.get("KEELWAY_0_4_BIN") or setup_failed("set KEELWAY_0_4_BIN"))


class OwnDisks(Network):
    def ok(self, *args, **how):
        if args[:2] == ("node", "init"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disk", how["cwd"]], check=True)
        return super().ok(*args, **how)

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", *(node.folder for node in self.nodes)])
        super().__exit__()


def leave_free(node, mib):
    size = shutil.disk_usage(node.folder).used + (mib << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", node.folder], check=True)


with OwnDisks(3, THREE) as net:
    net.create("orders"), net.create("kept")
    for _ in range(4):
        save(net, MARK, 1)
        save(net, "k" * 20_000, 2000, "kept")
    net.ok("ns", "delete", "orders", "--timeout", "30s")
    time.sleep(7)
    leave_free(full := net.nodes[0], 1000 if CONTROL else 100)
    upgrade(net, NEW)
    time.sleep(40)
    CONTROL or holds(full, MARK) or print("the payload has gone already")
    leave_free(full, 1000)
    wait(lambda: time.sleep(1) or not holds(full, MARK), 120)
    found = {node.name: files for node in net.nodes if (files := holds(node, MARK))}
finish(bool(found), f"after up to 120 s with room, the deleted payload is in {found or 'no file'}")
