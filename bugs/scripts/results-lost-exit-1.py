"""A command that has saved writes and cannot print their results must not end as a mere local failure.

Its standard output is a file on a full disk (/dev/full), or a non-blocking pipe whose reader is a little slow.
With --control it is an ordinary pipe with the same reader.
"""

from fieldkit import *

CONTROL = "--control" in sys.argv


def attempt(net, name, output, *args, stdin=b""):
    net.create(name)
    printed = []
    if output == "a full disk" and not CONTROL:
        writing, thread = os.open("/dev/full", os.O_WRONLY), None
    else:
        reading, writing = os.pipe()
        os.set_blocking(writing, CONTROL)

        def slowly():
            while piece := os.read(reading, 4096):
                printed.append(piece)
                time.sleep(0.005)

        thread = background(slowly)
    done = subprocess.run(
        [BIN, "write", name, *args, "--json"],
        env=net.env,
        input=stdin,
        stdout=writing,
        stderr=subprocess.PIPE,
        timeout=60,
    )
    os.close(writing)
    if thread:
        thread.join()
    time.sleep(1)
    saved, told, said = len(payloads(net, name)), b"".join(printed).count(b"\n"), done.stderr.decode().strip()
    print(
        f"`write {' '.join(args)}` into {output}: exit {done.returncode}, {saved} saved, {told} results, and it said {said!r}"
    )
    # Exit 4 admits that the outcome is unknown. Naming the ID or the last line sent would do as well.
    return saved - told if done.returncode not in (0, 4) and "auto-" not in said and "line " not in said else 0


with Network() as net:
    lines = b"".join(b"bid %d\n" % number for number in range(20_000))
    hidden = [
        attempt(net, "one", "a full disk", "bid"),
        attempt(net, "many", "a full disk", "--lines", stdin=lines),
        attempt(net, "piped", "a non-blocking pipe", "--lines", stdin=lines),
    ]
finish(any(hidden), f"{hidden} writes were saved behind exit 1, with no result, ID or line number")
