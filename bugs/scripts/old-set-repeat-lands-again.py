"""`ns set --public --max-age 5s --id X` that 0.3.0's command saved lands again when the new command repeats it.

The retention had been lifted since, so the repeat drops saved bids, and reports the first run's number.
--control makes the first run with the new command too.
"""

from fieldkit import *

control = "--control" in sys.argv
LAST = os.environ.get("KEELWAY_LAST_BIN") or (print("setup failed: set KEELWAY_LAST_BIN"), sys.exit(2))
SET = ["ns", "set", "lot", "--public", "--max-age", "5s", "--id", "setup"]
with Network() as net:
    net.create("lot")
    first = subprocess.run([BIN if control else LAST, *SET, "--json"], env=net.env, capture_output=True, text=True)
    if first.returncode:
        print("setup failed:", first.stdout, first.stderr)
        sys.exit(2)
    net.ok("ns", "set", "lot", "--max-age", "none")
    net.ok("write", "lot", "--lines", stdin="".join(f"bid {n}\n" for n in range(100)))
    before = net.ok("ns", "policy", "lot")[0]["last_seq"]
    code, again, _ = net.run(*SET)
    after = net.ok("ns", "policy", "lot")[0]["last_seq"]
    time.sleep(14)
    left = sum(entry["kind"] == "data" for entry in net.ok("read", "lot", "--from", "earliest"))
    finish(
        after != before or left != 100,
        f"the first run said {json.loads(first.stdout)['seq']}; the repeat exited {code} with {again[0]['outcome']} {again[0]['seq']}, "
        f"and added {after - before} entries; {left} of 100 bids are left",
    )
