"""With a store, TypeScript must store each write at the call, also one with `expectSeq` on a link that has gone silent.

There is no recovery. A program connects, and its node is paused. It makes a plain write, one with `expectSeq` and a revocation
that fells grants, each in its own namespace. It is killed a second later, as a reload would. The next run must save all three.
With --control the program has asked for each namespace's head before the pause.
"""

from closingkit import *

FIRST = """const [[plain, expecting, revoking], thief, looks] = %s;
    if (looks) for (const ns of [plain, expecting, revoking]) await client.head(ns);
    console.log("connected");
    await new Promise((go) => process.stdin.once("data", go));
    client.write(plain, "bid");
    client.write(expecting, "bid", { expectSeq: 3 });
    client.change(revoking, { kind: "revoke", keys: [thief], grants: { kind: "fall_after", seq: 2 } });
    console.log("called");
    await sleep(60000);"""
SECOND = """const all = await Promise.all(client.recovered.map(({ written }) => written));
    console.log(JSON.stringify(all.map(({ outcome }) => outcome)));
    process.exit();"""

with Network(*THREE) as net:
    node, spaces = net.nodes[0], {name: net.create(name) for name in ("plain", "expecting", "revoking")}
    for ns in spaces.values():
        save(net, "first", 1, ns)
    options = f'discover: false, store: files.folderStore("{net.home}/outbox")'
    first = node_program(net, [node.url], FIRST % json.dumps([[*spaces.values()], net.key("thief"), CONTROL]), options)
    first.stdout.readline() or setup_failed("the program did not connect")
    node.child.send_signal(signal.SIGSTOP)
    print(file=first.stdin, flush=True)
    first.stdout.readline() or setup_failed("the program made no calls")
    time.sleep(1)
    first.kill()
    first.wait()
    node.child.send_signal(signal.SIGCONT)
    recovered = last_answer(node_program(net, [node.url], SECOND, options))
    lost = [name for name, ns in spaces.items() if len(net.ok("read", ns)) < 3]
    "plain" in lost and setup_failed("the store did not even take the plain write in time")
finish(bool(lost), f"of three calls the next run recovers {recovered}, and the writes to {lost} are lost")
