"""With the command line of 0.5.0, a desk that is an inviter of a catalog and its app admits a bidder to both, and then bans
it with `app revoke`, which exits 0. A revocation is for ever, so it must not bid in a lot that this release creates.

It needs KEELWAY_0_5_BIN. --control has the owner make the ban.
"""

from catalogkit import *

RELEASED = os.environ.get("KEELWAY_0_5_BIN") or setup_failed("set KEELWAY_0_5_BIN")

with Network() as net:

    def released(*args):
        done = subprocess.run([RELEASED, *args], env=net.env, capture_output=True, text=True, timeout=100)
        done.returncode and setup_failed(f"`{' '.join(args)}` of 0.5.0 fails: {done.stderr}")

    keys(net, "desk", "cheat")
    released("ns", "create", "first", "--app", "house")
    released("grant", "house", "desk", "--role", "inviter")
    released("app", "grant", "house", "desk", "--role", "inviter")
    released("grant", "house", "cheat", "--role", "reader", "--key", "desk")
    released("app", "grant", "house", "cheat", "--key", "desk")
    released("app", "revoke", "house", "cheat", "--key", "me" if CONTROL else "desk")
    released("ns", "create", "second", "--app", "house", "--open")
    writes(net, "second", "cheat") and setup_failed("0.5.0 does not take it for a ban")
    has_bid = writes(net, net.create("third", "--app", "house", "--open"), "cheat")
finish(has_bid, f"a key that 0.5.0 banned, and kept out of later lots, bids in the next lot: {has_bid}")
