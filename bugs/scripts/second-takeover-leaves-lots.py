"""`ns recover --app` must take every private lot, also when the same key has taken the app over before.

An heir takes over an app with a public catalog, and gives it to a new key, which is stolen. It takes it over again.
With --control the lot is public too.
"""

from devkit import *

with Dev() as net:
    heir, _ = net.key("heir"), net.key("stolen")
    net.create("house", "--public", "--recovery", "heir")
    net.create("lot", "--app", "house", *["--public"] * CONTROL)
    takeover = ("ns", "recover", "house", "heir", "--app", "--key", "heir")
    net.ok(*takeover)
    net.ok("ns", "set", "house", "--recovery", "heir", "--key", "heir")
    net.ok("app", "sync", "house", "--key", "heir")
    net.ok("ns", "rotate", "house", "stolen", "--app", "--keep-recovery", "--key", "heir")
    code = net.text(*takeover)[0]
    told = net.run("write", "lot", "a thief's entry", "--key", "stolen")[1][0]["outcome"]
finish(told == "saved", f"the second takeover exits {code}, and the stolen key's write is {told}")
