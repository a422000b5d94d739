"""A TypeScript program follows a lot on a healthy network, with default options, and is paused for 8 s (SIGSTOP).
It goes on getting bids, and 30 s later its follow ends with `timeout`. --control leaves out the pause.

With --blocks the consumer instead does 8 s of synchronous work on one entry."""

from operatorkit import *

BLOCKS = "--blocks" in sys.argv and not CONTROL
SCRIPT = """
let last = 0;
try {
  for await (const entry of await client.read("lot", { follow: true })) {
    if (last === 0) console.log("ready");
    if ((last = entry.seq) === 3 && %s) for (const end = Date.now() + 8000; Date.now() < end; );
    if (entry.text === "the end") break;
  }
  console.log(JSON.stringify([null, last]));
} catch (error) {
  console.log(JSON.stringify([error.code, last]));
}
process.exit(0);
"""

with Network() as net:
    net.create("lot")
    program = node_program(net, [node.url for node in net.nodes], SCRIPT % json.dumps(BLOCKS))
    program.stdout.readline() == "ready\n" or setup_failed("the follow did not start")
    if not CONTROL and not BLOCKS:
        program.send_signal(signal.SIGSTOP), time.sleep(8), program.send_signal(signal.SIGCONT)
    for number in range(45):
        net.ok("write", "lot", f"bid {number}"), time.sleep(1)
    size = net.ok("write", "lot", "the end")[0]["seq"]
    error, last = json.loads(program.stdout.readline())
finish(error or last != size, f"the follow got {last} of {size} entries, and its error is {error}")
