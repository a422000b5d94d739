"""If an app's withdrawal is saved after a grant that is still on its way to the lots, no lot may keep the role.

Both commands run at once, in 40 apps. With --control the withdrawal waits for the grant's command to end.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    net.ok("key", "new", "bob")
    later = kept = 0
    for number in range(40):
        app = f"house{number}"
        lot = net.create(f"lot{number}", "--app", app)
        granting = net.spawn("app", "grant", app, "bob", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        granting.wait() if CONTROL else time.sleep(number % 10 / 1000)
        net.ok("app", "withdraw", app, "bob", "--ungranted", "--role", "writer")
        granting.wait()
        if net.ok("read", app)[-1]["kind"] == "withdraw":
            later += 1
            kept += net.run("write", lot, "bid", "--key", "bob")[0] == 0
later or setup_failed("no withdrawal came last")
finish(bool(kept), f"the key still writes in {kept} of {later} apps whose last word is its withdrawal")
