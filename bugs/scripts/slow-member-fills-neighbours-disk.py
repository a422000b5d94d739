"""All three members run, and two have room. One of those answers 500 ms late, as over a congested link. The third's disk fills with plain writes.
Below half its reserve it must store no data that the committee can commit without it. With --control the round trip is 100 ms."""

from shelfkit import *

ONE_WAY = 0.05 if CONTROL else 0.25
FAR = "127.0.0.2"


class FarLink(Delay):
    """Delays only the links of the far node."""

    def serve(self):
        while True:
            near, (source, _) = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            seconds = ONE_WAY if self.seconds or source == FAR else 0
            for one, other in (near, far), (far, near):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                background(
                    Delay.take,
                    type("Line", (), {"seconds": lambda _, s=seconds: s})(),
                    one,
                    line := queue.SimpleQueue(),
                )
                background(self.give, line, one, other)


plain_ok = Network.ok


def through_relay(net, *args, **how):
    if args[:2] == ("node", "init"):
        args, at = list(args), args.index("--peers-advertise") + 1
        args[at] = f"127.0.0.1:{FarLink(int(args[at].split(':')[1]), 'n2' in args).port}"
    return plain_ok(net, *args, **how)


def dial_from(node):
    if node.name == "n2":
        node.config.write_text(node.config.read_text().replace("[peers]\n", f'[peers]\ndial_from = "{FAR}"\n'))


Network.ok = through_relay
with Net(3, disk_mib=330, small={"n3"}, before_start=dial_from) as net:
    near, far, small = net.nodes
    net.create("lot")
    wait(lambda: net.leader("lot") is near, 30) or give_up("n1 does not lead")
    began, written, least = now(), 0, free_mib(small)
    while small.alive() and written < 400 and now() - began < 300:
        results = net.run(
            "write", "lot", "--lines", "--node", near.url, "--timeout", "30s", stdin=("x" * 500_000 + "\n") * 8
        )[1]
        written += sum(result["outcome"] == "saved" for result in results) / 2
        least = min(least, free_mib(small))
    died = not small.alive()
    said = f"exited {small.child.returncode}: {last_line(small)[28:]}" if died else "runs"
    written >= 200 or died or give_up(f"only {written} MB were written")
finish(
    died or least < 128, f"after {written:.0f} MB in {now() - began:.0f} s, n3 was down to {least} MiB free, and {said}"
)
