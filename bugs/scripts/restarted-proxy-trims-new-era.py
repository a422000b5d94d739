"""A trim that is repeated under its ID through a restarted proxy must not drop writes that a later era saved.

An archiver reads eleven entries through its proxy, and trims them with an `Idempotency-Key`. The proxy stops, and a recovery loses
five entries and the trim. New writes are saved at 8 to 13. The proxy starts from the same home, and the archiver repeats its call.
With --control the proxy keeps running.
"""

import urllib.error
import urllib.request

from closingkit import *


def start_proxy(net, home):
    child = net.spawn("proxy", "--admin", "--json", "--home", home, stdout=subprocess.PIPE, text=True)
    return child, json.loads(child.stdout.readline())


def call(proxy, path, body=None):
    headers = {"Authorization": f"Bearer {proxy['token']}"}
    if body:
        headers |= {"Content-Type": "application/json", "Idempotency-Key": "archived"}
    request = urllib.request.Request(proxy["url"] + path, body and json.dumps(body).encode(), headers)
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
    home = shutil.copytree(net.home / "home", net.home / "archiver")
    child, proxy = start_proxy(net, home)
    trim = (f"/v1/ns/{ns}/trim", {"below": call(proxy, f"/v1/ns/{ns}/entries")["seq"] + 1})
    call(proxy, *trim)["outcome"] == "saved" or setup_failed("the first trim was not saved")
    CONTROL or (child.terminate(), child.wait())
    recover_from(net, backup, ns)
    saved = save(net, "new", 6)
    if not CONTROL:
        child, proxy = start_proxy(net, home)
    answer = call(proxy, *trim)
    gone = sorted(saved.keys() - {entry["seq"] for entry in net.ok("read", ns)})
finish(bool(gone), f"the repeat is {answer['reason'] or answer['outcome']}, and the saved writes {gone} are gone")
