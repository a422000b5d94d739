"""Recovery keys must be able to take over a frozen private namespace, also if nothing has told them of the decree.

Two heirs have a home folder of their own, and need a proposal. They make, sign and submit one three times, and read between.
For another namespace, one heir's TypeScript client has run since before the recovery, and tries three times.
With --control the heirs first read a public namespace, and the TypeScript client has not seen the namespace.
"""

from closingkit import *

HEIR = """const [ns, looks] = %s, said = [];
    if (looks) await client.head(ns);
    console.log("connected");
    await new Promise((go) => process.stdin.once("data", go));
    while (said.length < 3 && !said.includes("saved")) {
      const written = await client.change(ns, { kind: "recover", owners: { keys: [options.key.public], threshold: 1 } });
      said.push(written.reason ?? written.outcome);
      await client.head(ns).catch(() => {});
      await sleep(500);
    }
    console.log(JSON.stringify(said));
    process.exit();"""


def take_over(net, ns, file, env):
    net.ok("ns", "recover", ns, "ann", "bob", "--threshold", "2", "--propose", file, "--key", "ann", env=env)
    for heir in "ann", "bob":
        net.ok("sign", file, "--key", heir, env=env)
    _, lines, why = net.run("submit", file, "--key", "ann", env=env)
    net.text("read", ns, "--key", "ann", env=env)
    return lines[-1].get("reason") or lines[-1]["outcome"] if lines else why


with Network(*THREE) as net:
    net.key("ann"), net.key("bob")
    shared = net.create("shared", "--recovery", "ann,bob", "--recovery-threshold", "2")
    single = net.create("single", "--recovery", "ann")
    public = net.create("public", "--public")
    net.ok("grant", single, "ann", "--role", "reader")
    heirs = {"KEELWAY_HOME": str(shutil.copytree(net.home / "home", net.home / "heirs"))}
    net.ok("profile", "add", "ann", "--network", net.id, "--node", net.nodes[0].url, "--key", "ann", env=heirs)
    net.ok("profile", "use", "ann", env=heirs)
    heir = node_program(net, [node.url for node in net.nodes], HEIR % json.dumps([single, not CONTROL]), env=heirs)
    heir.stdout.readline() or setup_failed("the heir's client did not connect")
    recover_from(net, take_backup(net, "night", shared, single, public))
    CONTROL and net.ok("read", public, env=heirs)
    proposals = []
    while len(proposals) < 3 and "saved" not in proposals:
        proposals.append(take_over(net, shared, f"{len(proposals)}.proposal", heirs))
    print(file=heir.stdin, flush=True)
    calls = last_answer(heir) or setup_failed("the heir's client failed")
finish(
    "saved" not in proposals or "saved" not in calls,
    f"the heirs' proposals are told {proposals}, and TypeScript's calls {calls}",
)
