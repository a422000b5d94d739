"""After a recovery the house has resumed its own 100 lots, and one that it has sold is still frozen. The house's
`app grant` of a bidder must go on past the frozen lot, and give a result for each other.

--control has the lot's buyer resume it first.
"""

from catalogkit import *

with Network(3, ("--no-tickets", "--members", "3")) as net:
    keys(net, "buyer", "bob")
    net.create("house")
    sold = net.create("sold", "--app", "house")
    net.ok("ns", "rotate", sold, "buyer")
    net.ok("grant", sold, "me", "--role", "admin", "--key", "buyer")
    lots = [f"lot{number}" for number in range(100)]
    net.ok("ns", "create", "-", "--app", "house", "--timeout", "30s", stdin="\n".join(lots))
    grant = ["app", "grant", "house", "bob", "--timeout", "30s"]
    copy_folders(net, "nightly")
    restore(net, "nightly")
    CONTROL and net.ok("ns", "resume", sold, "--key", "buyer")
    net.run("ns", "resume", "house", "--app", "--timeout", "30s")
    code, results, why = net.run(*grant)
    told = sum(one["name"] in lots for one in results)
    reached = sum(answered(net, "may-write", lot, "bob") for lot in lots)
finish(
    min(told, reached) < 100,
    f"`app grant` exits {code} with {told} results for 100 healthy lots, and has reached {reached}: {why[-90:]!r}",
)
