"""After a recovery the house has resumed its own 100 lots, and a seller's lot is still frozen. The house's desk repeats its
`app grant` of a bidder, whose grants have fallen. It must go on past the frozen lot, and give a result for each other.

--control has the seller resume its lot first.
"""

from catalogkit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    keys(net, "seller", "boss", "desk", "bob")
    net.create("house")
    net.ok("grant", "house", "seller", "boss", "desk", "--role", "writer,reader")
    net.ok("app", "grant", "house", "me", "boss", "--role", "admin")
    sellers = net.create("sellers", "--app", "house", "--key", "seller")
    lots = [f"lot{number}" for number in range(100)]
    net.ok("ns", "create", "-", "--app", "house", "--timeout", "30s", stdin="\n".join(lots))
    net.ok("app", "grant", "house", "desk", "--role", "inviter", "--key", "boss", "--timeout", "30s")
    grant = ["app", "grant", "house", "bob", "--key", "desk", "--timeout", "30s"]
    net.ok(*grant)
    copy_folders(net, "nightly")
    restore(net, "nightly")
    CONTROL and net.ok("ns", "resume", sellers, "--key", "seller")
    net.run("ns", "resume", "house", "--app", "--timeout", "30s")
    net.run("app", "revoke", "house", "boss", "--grants", "fall", "--timeout", "30s")
    net.run("app", "grant", "house", "desk", "--role", "inviter", "--timeout", "30s")
    (writes(net, lots[0], "desk") and not writes(net, lots[0], "bob")) or setup_failed("the grants did not fall")
    code, results, why = net.run(*grant)
    told = sum(one["name"] in lots for one in results)
    reached = sum(answered(net, "may-write", lot, "bob") for lot in lots)
finish(
    min(told, reached) < 100,
    f"`app grant` exits {code} with {told} results for 100 healthy lots, and has reached {reached}: {why[-90:]!r}",
)
