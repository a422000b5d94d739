"""A call to the proxy that is repeated under one `Idempotency-Key` must take effect once, or be refused.

A caller repeats a batch of three bids, as it would after a lost answer. It also repeats a PATCH that set a size limit,
after the owner has lifted that limit and 50 bids were saved. The log must hold no bid twice, and keep those 50.
With --control the IDs go in the batch's items and in `?id=`.
"""

from restorekit import *

TOKEN = "a token for this script"
with Network() as net:
    net.create("lot"), net.create("orders")
    proxy = net.spawn("proxy", "--admin", "--token", TOKEN, "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    url = json.loads(proxy.stdout.readline())["url"]

    def call(method, path, body, key):
        headers = {"Authorization": f"Bearer {TOKEN}", **({} if CONTROL else {"Idempotency-Key": key})}
        try:
            return HTTP.open(
                urllib.request.Request(url + path, json.dumps(body).encode(), headers, method=method)
            ).status
        except urllib.error.HTTPError as error:
            return error.code if error.code == 400 and not CONTROL else setup_failed(f"{path}: {error.read()}")

    bids = [{"data": f"bid {number}", **({"id": f"bid-{number}"} if CONTROL else {})} for number in range(3)]
    codes = [call("POST", "/v1/ns/lot/batch", {"writes": bids}, "batch-7") for _ in range(2)]
    logged = payloads(net, "lot")

    limit = ("PATCH", "/v1/ns/orders" + "?id=limit-1" * CONTROL, {"max_bytes": 2000}, "limit-1")
    codes.append(call(*limit))
    net.ok("ns", "set", "orders", "--max-size", "none")
    saved = [save(net, "b" * 1000, 1) for _ in range(50)]
    codes.append(call(*limit))
    wait(lambda: len(payloads(net, "orders")) < len(saved), 12)
    kept = len(payloads(net, "orders"))
finish(
    len(logged) != len(set(logged)) or kept < len(saved),
    f"the calls got {codes}; the batch of 3 left {len(logged)} bids in the log, "
    f"and after the repeated PATCH {kept} of {len(saved)} saved bids are kept",
)
