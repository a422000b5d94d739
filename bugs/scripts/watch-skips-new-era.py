"""A watch that saw entries which a recovery lost must fail, or tell the truth about the recovered lot.

Each program takes a watch's first state, and is busy for a while. Meanwhile a recovery loses five bids. The owner resumes
the lot and puts its close off by an hour, and five bids come again. With --control the backup holds every bid.
"""

from closingkit import *

PYTHON = """
try:
    for number, state in enumerate(client.closing(%r)):
        print(json.dumps(state.closed))
        number or sys.stdin.readline()
except keelway.ReadError as error:
    print(type(error).__name__)
"""
TYPESCRIPT = """let number = 0;
    try {
      for await (const state of client.closing("%s")) {
        console.log(JSON.stringify(state.closed));
        if (!number++) await new Promise((go) => process.stdin.once("data", go));
      }
    } catch (error) { console.log(error.code); }
    process.exit();"""

with Network(*THREE) as net:
    ns, urls = net.create("lot", "--public"), [node.url for node in net.nodes]
    closes = int(time.time()) + 30
    net.ok("ns", "set", ns, "--close-at", when(closes))
    backup = take_backup(net, "night", ns)
    save(net, "bid", 5, ns)
    backup = take_backup(net, "whole", ns) if CONTROL else backup
    programs = {
        "Python": python_program(net, urls, PYTHON % ns),
        "TypeScript": node_program(net, urls, TYPESCRIPT % ns),
    }
    told = {who: collect(program.stdout) for who, program in programs.items()}
    wait(lambda: all(told.values()), 20) or setup_failed("a watch did not start")
    recover_from(net, backup, ns)
    net.ok("ns", "set", ns, "--close-at", "1h")
    save(net, "bid again", 5, ns)
    for program in programs.values():
        print(file=program.stdin, flush=True)
    wait(lambda: all(program.poll() is not None for program in programs.values()), 40)
    early = {who: list(lines) for who, lines in told.items()}
    after = net.ok("write", ns, "one more bid")[0]["seq"]
    net.ok("ns", "close", ns)
    wait(lambda: all(lines[-1] != "false" for lines in told.values()), 15)
if any("true" in lines for lines in early.values()):
    finish(
        True, f"the watches gave `closed` as {early}, and the lot, open for another hour, then saved a bid at {after}"
    )
ends = ["true"] + ["diverged"] * (not CONTROL)
finish(any(lines[-1].lower() not in ends for lines in told.values()), f"up to the real close, the watches gave {told}")
