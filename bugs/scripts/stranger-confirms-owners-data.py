"""Two of three owners save a private payload under a name. A key with no rights signs guesses under that name as `Signers::Owners`.
Do the answers tell the right guess from the wrong ones, while private, after a trim, and after deletion?
In the control one owner signs the payload alone, with an ordinary signature."""

from rightskit import *

with Network() as net:
    keys = {name: net.new_key(name) for name in ("ann", "ben", "cat", "stranger")}

    def agree(*command):
        file = os.urandom(4).hex()
        net.ok(*command, "--propose", file)
        net.ok("sign", file, "--key", "ann"), net.ok("sign", file, "--key", "ben")
        return net.ok("submit", file)[0]

    ns = bytes.fromhex(agree("ns", "create", "vault", "--owners", "ann,ben,cat", "--threshold", "2")["ns"])
    agree("grant", ns.hex(), "ann", "--role", "writer")
    secret = int.from_bytes(os.urandom(1), "little") % 50 * 100
    # The TypeScript SDK signs as the owners when it is given a list of keys.
    program = """const [sdk, url, network, ns, text, ...seeds] = process.argv.slice(1);
        const { connect, Key } = await import(sdk);
        const keys = await Promise.all(seeds.map((seed) => Key.fromSeed(seed)));
        const client = await connect({ urls: url, network });
        const { outcome, seq } = await client.write(ns, text, { id: "reserve-price", key: keys.length > 1 ? keys : keys[0] });
        console.log(outcome, seq), client.close();"""
    signers = [
        (net.home / "keys" / f"{name}.key").read_text().strip() for name in (["ann"] if CONTROL else ["ann", "ben"])
    ]
    wrote = subprocess.run(
        [
            "node",
            "--input-type=module",
            "-e",
            program,
            os.environ["KEELWAY_TS"] + "/dist/src/index.js",
            net.nodes[0].url,
            net.id,
            ns.hex(),
            f"reserve={secret}",
            *signers,
        ],
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert wrote.stdout.startswith("saved"), wrote
    seq = int(wrote.stdout.split()[1])
    assert net.run("read", ns.hex(), "--key", "stranger")[0] == 5

    def guess(stage):
        answers = {}
        for price in range(0, 5000, 100):
            answer = post(
                net.nodes[1],
                ns,
                signed(ns, [keys["stranger"]], data(b"reserve=%d" % price), named("reserve-price"), together=True),
            )
            answers.setdefault((answer["outcome"], answer["reason"]), []).append(price)
        print(
            stage,
            {said: prices if len(prices) < 3 else f"{len(prices)} guesses" for said, prices in answers.items()},
            flush=True,
        )
        return [stage] if [secret] in answers.values() else []

    leaks = guess("private")
    agree("ns", "trim", ns.hex(), "--below", seq + 1)
    leaks += guess("trimmed")
    agree("ns", "delete", ns.hex())
    leaks += guess("deleted")
done(
    bool(leaks),
    f"a key with no rights picked reserve={secret} out of 50 guesses when the entry was: {leaks or 'never'}",
)
