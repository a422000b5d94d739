"""A running follow of an app must give the bids of a lot whose deletion a recovery has lost, or report that lot.

`pipe --app --follow` runs, and the nodes are copied. A lot is deleted. The copies are restored, the app is resumed, and both
lots save 5 bids. With --control the lot is not deleted.
"""

from connectorskit import *

with Network() as net:
    ns, _ = lots(net, "lot", "other")
    save(net, "old", 3, "lot")
    got = net.home / "got"
    follower = start(net, "pipe", "--app", "house", "--follow", "--exec", "cat >> got")
    wait(lambda: "old 2" in data_in(got), 20) or setup_failed("the follow gives nothing")
    time.sleep(1)
    copy_folders(net, "copy")
    time.sleep(3)
    CONTROL or net.ok("ns", "delete", "lot")
    time.sleep(3)
    restore(net, "copy")
    net.ok("ns", "resume", "house", "--app")
    save(net, "new", 5, "lot")
    save(net, "beside", 5, "other")
    wait(lambda: {"new 4", "beside 4"} <= set(data_in(got)) or ns in follower.said(), 15)
    new, beside = (sum(text.startswith(word) for text in data_in(got)) for word in ("new", "beside"))
    said, runs = follower.said(), not has_ended(follower)
finish(
    new < 5 and runs and ns not in said,
    f"the follow {'runs' if runs else 'has ended'}, gave {new} of the lot's 5 bids and {beside} of the other's, and said {said!r}",
)
