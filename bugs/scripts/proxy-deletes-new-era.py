"""One caller's write through a proxy must not let another's deletion drop a later era's writes.

An archiver reads all eleven entries through a proxy, which keeps running. A recovery loses five, and other callers save 8 to 13
through that proxy. The archiver then deletes the namespace. With --control the new writes do not go through the proxy.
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
    _, proxy = start_proxy(net, shutil.copytree(net.home / "home", net.home / "proxy"))
    call(proxy, "GET", f"/v1/ns/{ns}/entries")
    recover_from(net, backup, ns)
    if CONTROL:
        saved = set(save(net, "new", 6))
    else:
        saved = {call(proxy, "POST", f"/v1/ns/{ns}/entries", {"new": number})["seq"] for number in range(6)}
    None in saved and setup_failed("a new write was not saved")
    answer = call(proxy, "DELETE", f"/v1/ns/{ns}")
    gone = sorted(saved - {entry["seq"] for entry in net.run("read", ns)[1]})
finish(bool(gone), f"the deletion is {answer['reason'] or answer['outcome']}, and the saved writes {gone} are gone")
