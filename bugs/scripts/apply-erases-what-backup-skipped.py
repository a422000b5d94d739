"""A recovery must not erase sound saved writes from the last survivor because an older byte of their namespace is bad.

The byte is in the first write of a small namespace, which the nightly backup holds too. With --trimmed it is in the IDs
that a trim has left of a large one. A later write is intact on the survivor. The operators try the manual's ways in turn,
as in rotten-byte-loses-whole-survivor. That write must end in the recovered log, or at least stay in some file.
With --control no byte is changed.
"""

from decreekit import *

TRIMMED = "--trimmed" in sys.argv

with Network(3, THREE, STILL) as net:
    survivor, *lost = net.nodes
    net.create("orders")
    old = save(net, "ROTTEN", 3000 if TRIMMED else 1)
    TRIMMED and net.ok("ns", "trim", "orders", "--below", max(old) + 1)
    files = nightly(net, [survivor])
    restart(net)  # The old entries' segment is closed.
    ((seq, text),) = save(net, "precious", 1).items()
    time.sleep(7)
    segments = sorted(survivor.folder.glob("data/journal/*.segment"))
    segment = segments[-1] if TRIMMED else next(file for file in segments if b"ROTTEN" in file.read_bytes())
    content = segment.read_bytes()
    with segment.open("r+b") as file:
        file.seek(at := 2000 if TRIMMED else content.index(b"ROTTEN"))
        CONTROL or file.write(bytes([content[at] ^ 1]))
    cut_power(lost)
    power_on(lost, on_new_disks=lost)

    fresh = try_backup(net, survivor, "running")
    if not fresh:
        survivor.stop()
        fresh = try_backup(net, survivor, "stopped")
    time.sleep(2)
    survivor.alive() or survivor.start() or survivor.start("--new-disk")
    code, _, why = make_plan(net, files + fresh)
    code and print("`recover plan`:", why)
    must_recover(net, files + fresh, *["--lost", survivor.name] * bool(code), resume=["orders"])
    if (read_at(net, lost[0], seconds=20) or {}).get(seq) == text:
        finish(False, "the sound write is recovered")

    def is_in_a_file() -> bool:
        return subprocess.run(["grep", "-rqsF", text, net.home]).returncode != 1

    is_erased = wait(lambda: not is_in_a_file(), 90)
finish(is_erased, f"the sound write is not recovered, and {'no' if is_erased else 'some'} file holds it")
