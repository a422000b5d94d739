"""One of three nodes is off, and another's clock is 4 s fast. `node doctor` on the third, whose clock is right, says that its own machine
is wrong and does not name the other. With --control all three run, and it must find nothing wrong with the clock."""

from recordkit import *


def scene(net):
    right, fast, third = net.found(clocks={1: 4})
    CONTROL or third.stop()
    lines = net.command("node", "doctor", "--json", cwd=right.folder).stdout.splitlines()
    (clock,) = [finding for finding in map(json.loads, lines) if finding["check"] == "clock"]
    return not clock["ok"] and (CONTROL or fast.name not in clock["message"]), f"it says: {clock['message']}"


main(scene)
