"""One caller's write through a restarted proxy must not let another's trim drop a later era's writes.

An archiver reads eleven entries through a proxy. The proxy stops, a recovery loses five, and the proxy starts from the same home.
Other callers save 8 to 13 through it. The archiver then trims the eleven that it has. With --control the proxy keeps running.
"""

import urllib.error
import urllib.request

from closingkit import *


def start_proxy(net, home):
    child = net.spawn("proxy", "--admin", "--json", "--home", home, stdout=subprocess.PIPE, text=True)
    return child, json.loads(child.stdout.readline())


def call(proxy, method, path, body=None):
    headers = {"Authorization": "Bearer " + proxy["token"], "Content-Type": "application/json"}
    request = urllib.request.Request(proxy["url"] + path, body and json.dumps(body).encode(), headers, method=method)
    try:
        answer = urllib.request.urlopen(request, timeout=30)
    except urllib.error.HTTPError as error:
        answer = error
    return json.loads(answer.read().splitlines()[-1])


with Network(*THREE) as net:
    ns = net.create("orders")
    save(net, "kept", 5)
    backup = take_backup(net, "night", ns)
    save(net, "lost", 5)
    home = shutil.copytree(net.home / "home", net.home / "proxy")
    child, proxy = start_proxy(net, home)
    last = call(proxy, "GET", f"/v1/ns/{ns}/entries")["seq"]
    CONTROL or (child.terminate(), child.wait())
    recover_from(net, backup, ns)
    if not CONTROL:
        child, proxy = start_proxy(net, home)
    saved = {call(proxy, "POST", f"/v1/ns/{ns}/entries", {"new": number})["seq"] for number in range(6)}
    None in saved and setup_failed("a new write was not saved")
    answer = call(proxy, "POST", f"/v1/ns/{ns}/trim", {"below": last + 1})
    gone = sorted(saved - {entry["seq"] for entry in net.ok("read", ns)})
finish(bool(gone), f"the trim is {answer['reason'] or answer['outcome']}, and the saved writes {gone} are gone")
