"""Owners propose `--close-at 1h`, and get round to signing and submitting it three days later, well within its 7 days.
Is that closing time refused, as `ns set` refuses it? In the control they submit at once. Needs FAKETIME_LIB, only to run the
proposing command as of three days ago."""

from rightskit import *

with Network() as net:
    net.new_key("ann"), net.new_key("ben")
    ns = net.create("lot").hex()
    net.ok("ns", "rotate", "lot", "ann", "ben", "--threshold", "2")
    env = net.env
    net.env = (
        env
        if CONTROL
        else {**env, "LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME": "-3d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    )
    closes = net.ok("ns", "set", "lot", "--close-at", "1h", "--propose", "plan")[0]["changes"][0]["data"].split()[-1]
    net.env = env
    direct = net.run("ns", "set", net.create("other").hex(), "--close-at", closes)
    assert CONTROL or direct[0] == 3, "the same time is refused when given directly"
    signs = [net.run("sign", "plan", "--key", key) for key in ("ann", "ben")]
    submitted = net.run("submit", "plan")
    bid = net.run("write", "lot", "bid", "--key", "ann")
done(
    bid[0] != 0,
    f"closing time {closes}: `ns set`: {said(direct)}; `sign` exits {[s[0] for s in signs]}; `submit`: {said(submitted)}; "
    f"the next bid: {said(bid)}",
)
