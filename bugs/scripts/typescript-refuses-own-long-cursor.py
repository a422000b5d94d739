"""A TypeScript reader must resume from its own cursor after any number of recoveries.

A namespace is recovered and resumed four times, so it has entries of five eras. With --control it is recovered three times.
"""

from restorekit import *

PROGRAM = """
const ns = process.env.NS, first = await client.read(ns);
for await (const entry of first);
try {
  for await (const entry of await client.read(ns, { resume: first.cursor() }));
  console.log("resumes");
} catch (error) {
  console.log(`refuses @${first.cursor().split("@")[1].trim()}: ${error.message}`);
}
process.exit(0);
"""

with Network(3, ("--no-tickets", "--members", "3"), repair(balance=False)) as net:
    ns = net.create("orders")
    for _ in range(3 if CONTROL else 4):
        save(net, "saved", 2)
        copy_folders(net, name := f"copy-{time.monotonic()}")
        restore(net, name, "orders")
    save(net, "last", 2)
    program = node_program(net, [node.url for node in net.nodes], PROGRAM, env={"NS": ns})
    said = program.communicate(timeout=60)[0].strip() or setup_failed("the program said nothing")
finish(said != "resumes", f"the reader {said}")
