"""On full disks, trims "go on, and writes resume within seconds of space being freed" (docs/storage.md).

The steps: three members with small disks take writes until they answer `disk_full`, at most 32 MiB short of their reserves. The owner
trims 50 MB, which is well over that. A write must be saved within 90 s. With --control the owner trims 80 MB.

The cause: `survey` in crates/store/src/cleaner.rs starts a walk only for a gain of a segment, or of an eighth of the free space. The free
space includes the reserve of 512 MiB, so a node that refuses all data still leaves about 60 MB of trimmed entries where they are.
"""

from decreekit import *

own_namespaces()
RESERVE, ENTRY = 512 << 20, 200_000
TRIMMED = 80_000_000 if CONTROL else 50_000_000


class Small(fieldnet.Node):
    def init(self, *flags, **how):
        self.folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=620m,mode=700", "disk", self.folder], check=True)
        return super().init(*flags, **how)


def shortfall(net):
    return max(RESERVE - shutil.disk_usage(node.folder).free for node in net.nodes)


fieldnet.Node, keelway = Small, python_sdk()
with Network(3, THREE, STILL) as net:
    try:
        ns = net.create("orders")
        with keelway.connect([node.url for node in net.nodes], net.id, key=own_key(net)) as client:
            try:
                while True:
                    client.write(ns, os.urandom(ENTRY))
            except keelway.NotYet as error:
                error.reason == "disk_full" or setup_failed(f"a write is {error}")
        time.sleep(5)
        before = shortfall(net)
        0 < before < 35e6 or setup_failed(f"the disks are {before} bytes short of the reserve")
        net.ok("ns", "trim", ns, "--below", 2 + TRIMMED // ENTRY)
        is_saved = wait(lambda: net.text("write", ns, "one more")[0] == 0, 90)
        finish(
            not is_saved,
            f"the disks were {before / 1e6:.0f} MB short, and a trim of {TRIMMED / 1e6:.0f} MB freed "
            f"{(before - shortfall(net)) / 1e6:.0f} MB; writes {'go on' if is_saved else 'are still `disk_full` after 90 s'}",
        )
    finally:
        for node in net.nodes:
            node.stop(signal.SIGKILL)
            subprocess.run(["umount", node.folder])
