"""One Python client follows a private namespace twice, with a short and a long token of the same key. Does the follow whose
token has expired get entries that were written later? The control's long token is another reader's."""

from rightskit import *
import keelway

with Network() as net:
    ann, ben = net.new_key("ann"), net.new_key("ben")
    keys = {name: keelway.Key.load(net.home / "keys" / f"{name}.key") for name in ("owner", "ann", "ben")}
    late = []
    for index, node in enumerate(net.nodes):
        ns = net.create(f"vault{index}").hex()
        net.ok("grant", ns, "ann", "ben", "--role", "reader")
        with keelway.connect(node.url, net.id) as client, keelway.connect(node.url, net.id, key=keys["owner"]) as owner:
            expires = ms(2)
            short = client.read(ns, "next", follow=True, token=keys["ann"].token(ns, expires=expires / 1000))
            long = client.read(
                ns, "next", follow=True, token=keys["ben" if CONTROL else "ann"].token(ns, expires=time.time() + 600)
            )
            got, end = [], []

            def drain():
                try:
                    for entry in short:
                        got.append(entry)
                except keelway.ReadError as error:
                    end.append(error)

            thread = threading.Thread(target=drain, daemon=True)
            thread.start()
            owner.write(ns, b"in time")
            time.sleep(7)
            with owner.writer(ns) as writer:
                for number in range(20):
                    writer.write(b"secret %d" % number)
            thread.join(10)
            assert got and got[0].data == b"in time" and len([next(long) for _ in range(21)]) == 21
            mine = [entry for entry in got if entry.data.startswith(b"secret")]
            print(
                node.name,
                "the expired follow got",
                [entry.data for entry in mine][:3],
                f"({len(mine)}), and then",
                end,
                flush=True,
            )
            late.append(len(mine))
done(any(late), f"entries written 5 s after its token expired that the follow got, through each node: {late}")
