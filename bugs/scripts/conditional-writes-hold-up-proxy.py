"""Named writes with `expect_seq` must not hold up a proxy's other callers.

64 callers each append to a namespace of their own with `expect_seq`, first without IDs and then with them. Another caller times
plain writes meanwhile. The home must be on a real disk. With --control the second round has no IDs either.
"""

import http.client
import statistics
from concurrent.futures import ThreadPoolExecutor

from closingkit import *

SECONDS = 5


def append(proxy, ns, query):
    """Writes for SECONDS, and returns how long each write took. `query` gets the number that is expected."""
    connection = http.client.HTTPConnection(proxy["url"].removeprefix("http://"), timeout=60)
    end, waits, seq = time.monotonic() + SECONDS, [], None
    while (began := time.monotonic()) < end:
        path = f"/v1/ns/{ns}/entries?{query.format(seq + 1) if seq else ''}"
        connection.request("POST", path, b"bid", {"Authorization": "Bearer " + proxy["token"]})
        seq = json.loads(connection.getresponse().read())["seq"] or setup_failed("a write was not saved")
        waits.append(time.monotonic() - began)
    return waits


def measure(proxy, quiet, busy, query):
    with ThreadPoolExecutor(len(busy)) as pool:
        callers = pool.map(lambda ns: append(proxy, ns, query), busy)
        return 1000 * statistics.median(append(proxy, quiet, "")), sum(map(len, callers)) / SECONDS


with Network(*THREE) as net:
    quiet, *busy = (net.create(f"lot{number}") for number in range(65))
    proxy = json.loads(net.spawn("proxy", "--json", stdout=subprocess.PIPE, text=True).stdout.readline())
    calm_ms, calm_rate = measure(proxy, quiet, busy, "expect_seq={0}")
    ms, rate = measure(proxy, quiet, busy, "expect_seq={0}" if CONTROL else "expect_seq={0}&id=bid-{0}")
finish(
    ms > 4 * calm_ms,
    f"a plain write takes {ms:.0f} ms in place of {calm_ms:.0f}, and the others save {rate:.0f}/s in place of {calm_rate:.0f}",
)
