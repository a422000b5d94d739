"""`ns rotate --app` must not exit 0 on the word of an earlier rotation to the same key, while its signer keeps a lot.

An app goes to a buyer and comes back. The owner makes another lot, and rotates the private catalog alone, and then again
with --app. With --control the app has never been the buyer's.
"""

from devkit import *

with Dev() as net:
    net.key("buyer")
    net.create("vase", "--app", "house")
    if not CONTROL:
        net.ok("ns", "rotate", "house", "buyer", "--app")
        net.ok("ns", "rotate", "house", "dev", "--app", "--key", "buyer")
    net.create("lot", "--app", "house")
    net.ok("ns", "rotate", "house", "buyer")
    code, out, _ = net.text("ns", "rotate", "house", "buyer", "--app")
    told = net.run("write", "lot", "the former owner's entry")[1][0]["outcome"]
finish(
    code == 0 and told == "saved", f"it exits {code} with {out!r}, and the former owner's write in the lot is {told}"
)
