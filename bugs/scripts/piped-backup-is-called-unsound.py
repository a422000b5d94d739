"""`verify` must not call a sound backup unsound because it comes through a pipe, as from `zcat`.

It may pass it, or fail without a verdict. A damaged one must never pass. With --control the input is a plain file.
"""

from nightkit import *


def verify(net: Network, content: bytes) -> tuple[int, str]:
    (file := net.home / "input").write_bytes(content)
    line = [BIN, "verify", file if CONTROL else "/dev/stdin", "--json"]
    done = subprocess.run(line, input=content, env=net.env, capture_output=True, timeout=60)
    return done.returncode, done.stdout.decode().strip()


with Network(3) as net:
    net.create("orders")
    file = whole_backup(net, net.nodes[0], save(net, "bid", 20))
    net.ok("export", "orders", "--out", "orders.export")
    net.text("verify", file)[0] and finish(True, "a sound backup fails as a plain file")
    verify(net, (net.home / "orders.export").read_bytes())[0] and finish(True, "a sound export fails")
    damaged = bytearray(file.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    verify(net, bytes(damaged))[0] or finish(True, "a damaged backup passes")
    code, said = verify(net, file.read_bytes())
finish(
    code == 6 or json.loads(said or "{}").get("valid") is False,
    f"for a sound backup, verify exits {code}: {said[:130]}",
)
