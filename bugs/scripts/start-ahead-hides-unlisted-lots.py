"""A job reads an app with `--from 5` and a cursor file. One lot never gets that far. The catalog is then trimmed, after the
job has read all its listings. The job's next run must give the busy lot's new bids, or fail: a cursor skips no entry.

--control gives the quiet lot enough bids to pass entry 5.
"""

from catalogkit import *

with Network() as net:

    def run_job():
        return net.text("pipe", "--app", "house", "--from", "5", "--cursor", "places", "--exec", "cat >>got")

    for name in ("vase", "clock"):
        net.create(name, "--app", "house")
    save(net, "early", 10, "vase")
    CONTROL and save(net, "early", 10, "clock")
    (told := run_job())[0] and setup_failed(f"the first run gives {told}")
    net.ok("ns", "trim", "house", "--below", net.ok("read", "house")[-1]["seq"] + 1)
    save(net, "late", 10, "vase")
    told = [run_job() for _ in range(2)][-1]
    got = (net.home / "got").read_text().count("late ")
finish(got < 10 and not told[0], f"the job gives {told}, and has got {got} of the 10 later bids")
