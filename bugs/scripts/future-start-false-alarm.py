"""A reader starts from a number that the log has not reached yet, and resumes with the place that it was given.

Nothing was lost, so the resumed read must go on waiting, and must deliver that entry when it comes.
--control: it starts from the very next number.
"""

from fieldkit import *


def stream(url, **headers):
    request = urllib.request.Request(url, headers={"Accept": "text/event-stream", **headers})
    try:
        return collect(HTTP.open(request, timeout=20))
    except urllib.error.HTTPError as error:
        return [f"status {error.code}"]


def read(net, start):
    """The exit code and stderr of a read into a file, since `--cursor` prints no entry into a pipe."""
    with open(net.home / "output", "a") as output:
        child = net.spawn(
            "read", "lot", "--from", start, "--cursor", "place", stdout=output, stderr=subprocess.PIPE, text=True
        )
    why = child.communicate(timeout=120)[1]
    return child.returncode, why.strip()


with Network() as net:
    ns = net.create("lot", "--public")
    start = net.ok("write", "lot", "x")[0]["seq"] + (1 if "--control" in sys.argv else 5)
    reads = [read(net, start) for _ in range(2)]
    path = f"/v1/ns/{ns}/entries?from={start}"
    first = stream(net.nodes[0].url + path)
    time.sleep(1)
    net.nodes[0].stop()
    given = [line[4:] for line in first if line.startswith("id: ")]
    resumed = stream(net.nodes[1].url + path, **({"Last-Event-ID": given[-1]} if given else {}))
    time.sleep(3)
    net.ok("write", "lot", "--lines", stdin="x\n" * 5)
    delivered = wait(lambda: any(f'"seq":{start},' in line for line in resumed), 5)
    problem = next((line for line in resumed if '"code"' in line), None)
finish(
    any(code for code, _ in reads) or bool(problem) or not delivered,
    f"`read --from {start} --cursor F` exits {reads[0][0]}, then {reads[1][0]} ({reads[1][1][:70]}); "
    f"the resumed stream got entry {start}: {delivered}, and problem: {problem and problem[:110]}",
)
