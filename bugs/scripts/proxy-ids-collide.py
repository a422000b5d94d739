"""`keelway proxy` gives different IDs one meaning if they are not UTF-8, so an order is told `saved` and is in no log.

A shop in Latin-1 posts the same order for two customers, as `?id=M%FCller-1` and `?id=M%F6ller-1`. Another numbers 256 orders with four
bytes each, which `urlencode` escapes. With --control the IDs are in UTF-8 and in hexadecimal."""

from urllib.parse import urlencode

from operatorkit import *

with Network() as net:
    net.create("orders")
    proxy = json.loads(net.spawn("proxy", "--json", stdout=subprocess.PIPE).stdout.readline())

    def post(id, payload):
        url = f"{proxy['url']}/v1/ns/orders/entries?{urlencode({'id': id})}"
        try:
            return json.load(
                HTTP.open(urllib.request.Request(url, payload, {"Authorization": f"Bearer {proxy['token']}"}))
            )
        except urllib.error.HTTPError as error:
            return json.load(error)

    names = [name.encode("utf-8" if CONTROL else "latin-1") for name in ("Müller-1", "Möller-1")]
    numbers = [number.to_bytes(4, "big") for number in range(256)]
    told = [post(id, b"one ticket") for id in names + [n.hex() if CONTROL else n for n in numbers]]
    print(told[:2])
    saved, logged = sum(answer.get("outcome") == "saved" for answer in told), len(payloads(net, "orders"))
finish(saved != logged, f"{saved} orders with different IDs were told saved, and the log has {logged}")
