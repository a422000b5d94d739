"""A group must be able to run cleanly once a lot has left its app.

The house hands a lot that the group has finished to its buyer, and trims its listing. It then tries a seek.
With --control the house keeps the lot.
"""

from connectorskit import *

with Network() as net:
    group = ("pipe", "--app", "house", "--group", "mail")
    sold, _ = lots(net, "sold", "other")
    net.ok(*group, "--exec", "true")
    CONTROL or net.ok("ns", "rotate", "sold", net.key("buyer"))
    net.ok("ns", "trim", "house", "--below", 3)
    seek = net.text(*group, "--seek", f"{sold}:1")[0]
    codes = [net.text(*group, "--exec", "true")[0] for _ in range(3)]
finish(any(codes), f"a seek exits {seek}, and the group's runs exit {codes}")
