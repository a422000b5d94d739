"""A caller of a proxy that has no `--admin` writes one bid under the ID that a ban of its key will have. It learns that ID by
banning itself in an app of its own. The owner's `app revoke` must still bar it from the lot.

--control writes the bid under another ID.
"""

from catalogkit import *

with Network() as net:
    keys(net, "cheat", "friend")
    net.create("lot", "--app", "house")
    net.ok("app", "grant", "house", "cheat")
    rehearsal = net.create("rehearsal", "--key", "friend")
    learnt = net.ok("app", "revoke", rehearsal, "cheat", "--ungranted", "--key", "friend")[0]["id"]
    proxy = json.loads(net.spawn("proxy", "--json", stdout=subprocess.PIPE).stdout.readline())

    def post(id):
        headers = {"Authorization": f"Bearer {proxy['token']}", "Idempotency-Key": id}
        try:
            return HTTP.open(
                urllib.request.Request(f"{proxy['url']}/v1/ns/lot/entries", b"a bid", headers), timeout=60
            ).status
        except urllib.error.HTTPError as error:
            return error.code

    post("bid-1") == 200 or finish(True, "the proxy takes no ordinary bid")
    status = post("bid-2" if CONTROL or not learnt else learnt)
    for _ in range(2):
        code, results, _ = net.run("app", "revoke", "house", "cheat")
    has_bid = writes(net, "lot", "cheat")
told = [one["reason"] or one["outcome"] for one in results]
finish(
    has_bid, f"the bid got {status}; the second try of the ban exits {code} with {told}; the key still bids: {has_bid}"
)
