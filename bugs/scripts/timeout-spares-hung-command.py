"""`timeout` must end a pipe whose command hangs, and leave no command behind.

A job runs as `timeout -k 2 2 keelway pipe ... --exec CMD`, and the command takes 7 s. The next run then deals with
that batch and a later one. With --control the command takes 1 s.
"""

from connectorskit import *

with Network() as net:
    out, job = net.home / "out", ("pipe", "prices", "--cursor", "place", "--exec")
    net.create("prices")
    net.ok("write", "prices", "old")
    slow = f"sleep {1 if CONTROL else 7}; cat >> {out}"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run(["timeout", "-k", "2", "2", BIN, *job, slow], env=net.env, cwd=net.home, **quiet)
    net.ok("write", "prices", "new")
    net.ok(*job, f"cat >> {out}")
    time.sleep(6)
    got = data_in(out)
finish(got[-1] != "new", f"the sink got {got}")
