"""A key that kept to its old limit, and has rested for three periods of the new one, must be able to write.

It makes 9,000 of its 10,000 writes a day. The owner then loosens the limit to 1/s, which is 86,400 a day.
With --control the new limit is given as 86400/day.
"""

from nightkit import *

with Network(3) as net:
    net.create("orders", "--per-key", "10000/day")
    save(net, "bid", 9000)
    net.ok("ns", "set", "orders", "--per-key", "86400/day" if CONTROL else "1/s")
    time.sleep(3)
    result = net.run("write", "orders", "one more", "--timeout", "30s")[1][0]
    if result["outcome"] == "saved" and not CONTROL:
        flood = net.run("write", "orders", "--lines", stdin="flood\n" * 300)[1]
        sum(one["outcome"] == "saved" for one in flood) < 100 or finish(True, "the new limit does not hold")
finish(
    result["outcome"] != "saved",
    f"after 3 s of rest the write is {result['outcome']}, with retry_ms {result.get('retry_ms')}",
)
