"""A ban that the proxy or Python calls saved must hold in the app's lots, as rooms.md says of a catalog's revocation.

Each uses its call for a whole app. With --control the bans are made with `app revoke`.
"""

import keelway
from devkit import *

with Dev() as net:
    net.create("old", "--app", "house", "--open")
    eve, mal = net.key("eve"), net.key("mal")
    if CONTROL:
        net.ok("app", "revoke", "house", eve, mal, "--ungranted")
    else:
        port, token = free_port(), "a-token-for-this-test"
        net.spawn("proxy", "--admin", "--port", str(port), "--token", token, stdout=subprocess.DEVNULL)
        wait(lambda: get(f"http://127.0.0.1:{port}/openapi.json")[0], 10)
        body = json.dumps({"keys": [eve], "ungranted": True}).encode()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        HTTP.open(urllib.request.Request(f"http://127.0.0.1:{port}/v1/apps/house/revocations", body, headers))
        # Python's sweep would carry this ban too.
        if net.run("write", "old", "bid", "--key", "eve")[1][0]["outcome"] == "saved":
            finish(True, "eve bids in old after the proxy's ban")
        network = net.ok("dev", "status")[0]["network"]
        key = keelway.Key.load(net.home / "home/keys/dev.key")
        with keelway.connect([net.listed[0]["url"]], network, key=key) as client:
            client.app("house").revoke(mal)
    net.create("new", "--app", "house", "--open")
    bids = {
        f"{who} in {lot}": net.run("write", lot, "bid", "--key", who)[1][0]["outcome"]
        for who in ("eve", "mal")
        for lot in ("old", "new")
    }
finish("saved" in bids.values(), str(bids))
