"""Three overlapping `ns set` commands all say `saved`, and the age that one of them lifted is back for good.

Each of 30 lots keeps 1 h. One command lifts the age, while two set a size and one more setting. --control leaves out the third command.
"""

from fieldkit import *

control = "--control" in sys.argv
COMMANDS = [["--max-age", "none"], ["--max-size", "10GB", "--public"], ["--max-size", "10GB", "--open"]][
    : 2 if control else 3
]
with Network() as net:
    lots, back = [f"lot{n}" for n in range(30)], []
    for lot in lots:
        net.create(lot, "--max-age", "1h")
        running = [
            net.spawn("ns", "set", lot, *flags, "--json", stdout=subprocess.PIPE, text=True) for flags in COMMANDS
        ]
        told = [json.loads(one.communicate()[0])["outcome"] for one in running]
        if set(told) != {"saved"}:
            print("setup failed:", told)
            sys.exit(2)
        if "3600000" in json.dumps(policy := net.ok("ns", "policy", lot)[0]):
            back.append(lot)
            print(lot, policy, net.text("read", lot)[1])
    finish(bool(back), f"every command said saved, and the lifted age is in force in {len(back)} of {len(lots)} lots")
