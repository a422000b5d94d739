"""A number that a client has just given must come with its era, and be taken back with it.

A namespace is created after a recovery, so it has only one era. Each client reads its last entries from a number, and
writes with the next as its expected number. Another home goes by `ns show`. With --control each reads from the start.
"""

from closingkit import *

PYTHON = """reader = client.read("orders", %d)
list(reader)
try:
    client.write("orders", "next", expect_seq=reader.cursor)
    print('{"outcome": "saved"}')
except keelway.NotYet as error:
    print(json.dumps({"reason": error.reason}))"""
TYPESCRIPT = """const reader = await client.read("orders", { from: %d });
    for await (const entry of reader);
    const { outcome, reason } = await client.write("orders", "next", { expectSeq: reader.cursor() });
    console.log(JSON.stringify({ outcome, reason }));
    process.exit();"""

with Network(*THREE) as net:
    recover_from(net, take_backup(net, "night", net.create("other")))
    net.create("orders", "--accept-era", 1)
    reader, shower = (("--home", shutil.copytree(net.home / "home", net.home / name)) for name in ("one", "two"))
    save(net, "new", 10)
    start, urls, told = 1 if CONTROL else 8, [node.url for node in net.nodes], {}
    last = net.ok("read", "orders", "--from", start, *reader)[-1]
    told["read"] = bid(net, "orders", "next", "--expect-seq", f"{last['seq'] + 1}@{last['era']}", *reader)
    CONTROL and net.ok("read", "orders", *shower)
    last = net.ok("ns", "show", "orders", *shower)[0]
    told["ns show"] = bid(net, "orders", "next", "--expect-seq", last["last_seq"] + 1, "--era", last["era"], *shower)
    told["Python"] = last_answer(python_program(net, urls, PYTHON % start))
    told["TypeScript"] = last_answer(node_program(net, urls, TYPESCRIPT % start))
told = {who: answer.get("reason") or answer["outcome"] for who, answer in told.items()}
finish(set(told.values()) != {"saved"}, f"the writes that follow the last number given are {told}")
