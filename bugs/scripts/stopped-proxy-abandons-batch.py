"""After one SIGTERM, the proxy must report the outcome of every write that it has sent.

A caller posts an ordered batch of 5,000 bids, 5 MB in all, to a proxy whose uplink carries 2 Mbit/s.
The proxy gets SIGTERM once the first bids are saved. The caller must be told of each bid that is in the log.
With --control no signal is sent.
"""

from restorekit import *

TOKEN = "a token for this script"
with Network() as net:
    net.create("orders")
    for node in net.nodes:
        link = Relay(node.client, up_bytes_per_s=250_000)
        net.ok("profile", "add", "office", "--network", net.id, "--node", link.url, "--key", "me")
    proxy = net.spawn("proxy", "--profile", "office", "--token", TOKEN, "--json", stdout=subprocess.PIPE)
    url, answer, trouble = json.loads(proxy.stdout.readline())["url"], [], []

    def post():
        body = json.dumps({"writes": [{"data": f"{number:01000}"} for number in range(5000)]}).encode()
        request = urllib.request.Request(f"{url}/v1/ns/orders/batch", body, {"Authorization": f"Bearer {TOKEN}"})
        try:
            answer.extend(json.load(HTTP.open(request, timeout=120)))
        except OSError as error:
            trouble.append(str(error))

    posting = background(post)
    wait(lambda: payloads(net, "orders"), 20) or setup_failed("no bid was saved")
    CONTROL or proxy.terminate()
    posting.join()
    time.sleep(3)
    logged = len(payloads(net, "orders"))
told = sum(outcome["id"] is not None for outcome in answer)
finish(told < logged, f"{logged} of the 5000 bids are in the log, and the caller was told of {told} {trouble or ''}")
