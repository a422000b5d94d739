"""Two of three owners save a grant through a proposal. A key with no rights, and a revoked one, each sign the same ID and
change as `Signers::Owners`. Does `keelway verify` then name them as that entry's signer? The control uses fresh IDs."""

from rightskit import *

with Network() as net:
    keys = {name: net.new_key(name) for name in ("ann", "ben", "cat", "bob", "stranger", "fired")}

    def agree(file, *command):
        net.ok(*command, "--propose", file)
        net.ok("sign", file, "--key", "ann"), net.ok("sign", file, "--key", "ben")
        return net.ok("submit", file)[0]

    ns = bytes.fromhex(
        agree("1", "ns", "create", "vault", "--owners", "ann,ben,cat", "--threshold", "2", "--public")["ns"]
    )
    agree("2", "revoke", ns.hex(), "fired", "--ungranted")
    seq = agree("3", "grant", ns.hex(), "bob", "--role", "admin")["seq"]
    action = grant_role("admin", [keys["bob"].public])
    # The write's ID is in the log, which anybody may export.
    net.ok("export", ns.hex(), "--out", "export")
    export = (net.home / "export").read_bytes()
    at = export.index(b"\0\0" + action)
    write_id = export[at - 25 : at]
    real = net.ok("read", ns.hex(), "--from", seq)[0]["signers"]
    false = []
    for name in "stranger", "fired":
        answer = post(
            net.nodes[0], ns, signed(ns, [keys[name]], action, named(name) if CONTROL else write_id, together=True)
        )
        print(name, answer["outcome"], answer["seq"], answer["reason"])
        if "receipt_b64" in answer:
            (net.home / name).with_suffix(".receipt").write_bytes(base64.b64decode(answer["receipt_b64"]))
            print(net.text("verify", f"{name}.receipt").stdout.decode().strip())
            code, (shown, *_), _ = net.run("verify", f"{name}.receipt")
            signer = (shown.get("write") or {}).get("signer")
            if code == 0 and shown["outcome"] == "saved" and signer and signer not in real:
                false.append(name)
done(
    bool(false),
    f"`verify` exits 0 and says that entry {seq} was saved, signed by: {false or 'nobody who did not sign it'}",
)
