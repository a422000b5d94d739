"""`rotate-key` must be safe to repeat after the operator has swapped the two key files.

Two other members are killed during the change, the files are swapped, and those members return.
With --control the files are not swapped.
"""

from restorekit import *

with Network(5) as net:
    node, *others = net.nodes[:3]
    first, rotate = node.status()["node"], ("node", "rotate-key", "--config", node.config, "--key", "op-n1")
    key, old, aside = (node.folder / name for name in ("node.key", "node.key.old", "aside"))
    command = net.spawn(*rotate)
    while not old.exists() and command.poll() is None:
        time.sleep(0.002)
    for other in others:
        other.stop(signal.SIGKILL)
    time.sleep(2)
    command.kill()
    old.exists() or setup_failed("the change has ended")
    if not CONTROL:
        node.stop()
        for source, target in ((key, aside), (old, key), (aside, old)):
            source.rename(target)
        node.start()
    for other in others:
        other.start()
    time.sleep(3)
    command = net.spawn(*rotate)
    wait(lambda: command.poll() is not None, 40)
    is_old = node.status()["node"] == first
    said = (
        f"the repeat exits {command.poll()}. The node runs on its first key: {is_old}. It has another: {old.exists()}"
    )
    finish(is_old and not command.poll(), said)
