"""A repeat of `ns rotate --app` must not exit 0 while the former owner keeps a lot that the first run could not reach.

The private catalog's listing of the lot is trimmed, and this home does not know it. With --control it is not trimmed.
"""

from devkit import *

with Dev() as net:
    net.key("buyer")
    net.create("lot", "--app", "house")
    CONTROL or net.ok("ns", "trim", "house", "--below", 3)
    shutil.rmtree(net.home / "home/listings")
    codes = [net.text("ns", "rotate", "house", "buyer", "--app")[0] for _ in range(2)]
    told = net.run("write", "lot", "the former owner's entry")[1][0]["outcome"]
finish(0 in codes and told == "saved", f"the two runs exit {codes}, and the former owner's write in the lot is {told}")
