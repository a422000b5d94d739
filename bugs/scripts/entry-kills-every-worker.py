"""An order that kills each worker which gets it must become a dead letter (docs/groups.md).

A command kills its worker when it is given the bad order, which lies among 1,000 good ones. The worker is started again
up to 12 times. Each good order must be handled, and the bad one must have its letter. With --control the command
rejects that order instead.
"""

from connectorskit import *

COMMAND = f"""cat > batch; if grep -q poison batch; then {"exit 1" if CONTROL else "kill -9 $PPID"}; else cat batch >> sink; fi"""

with Network() as net:
    lots(net, "lot")
    net.create("dead")
    net.ok("write", "lot", "--lines", stdin="\n".join([*map(str, range(600)), "poison", *map(str, range(600, 1000))]))
    pipe = ("pipe", "--app", "house", "--group", "mail", "--lease", "2s", "--dead-letter", "dead", "--exec", COMMAND)
    deaths = next((run for run in range(12) if net.text(*pipe)[0] == 0), 12)
    handled, letters = set(data_in(net.home / "sink")), [json.loads(one)["data"] for one in payloads(net, "dead")]
finish(
    len(handled) != 1000 or letters != ["poison"],
    f"after {deaths} deaths, {len(handled)} of 1000 good orders are handled, and the letters are {letters}",
)
