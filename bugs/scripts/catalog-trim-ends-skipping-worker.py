"""A following worker with --skip-trimmed must go on past a trim of the catalog.

Promise: with --skip-trimmed a group "goes on past a trim, with the notice `missed`" (docs/groups.md, G22), and a
following worker waits out an outage for ever (G17).

A following worker is paused, and the nodes are restarted, so that it loses its connection. Two lots are listed, and
the catalog is trimmed past the first of them. The worker is woken. It must go on, and deliver an order of the lot whose
listing is kept. With --control the catalog is not trimmed.

Cause: only `AppReader::seek` in crates/client/src/app_reader.rs turns a passed mark into a notice. When the catalog's
running follow meets the trim, `AppReader::poll` takes that for the reader's end, whatever `skip_trimmed` says.
"""

from connectorskit import *

with Network() as net:
    lots(net, "first")
    net.ok("write", "first", "order 1")
    flags = ("--group", "books", "--follow", "--skip-trimmed", "--exec", "cat >> got")
    worker = start(net, "pipe", "--app", "house", *flags)
    wait(lambda: data_in(net.home / "got"), 30) or setup_failed(f"nothing came: {worker.said()}")
    time.sleep(1)
    worker.send_signal(signal.SIGSTOP)
    restart(net)
    lots(net, "second", "third")
    net.ok("write", "third", "order 2")
    if not CONTROL:
        net.ok("ns", "trim", "house", "--below", net.ok("read", "house")[-1]["seq"])
    worker.send_signal(signal.SIGCONT)
    wait(lambda: "order 2" in data_in(net.home / "got") or has_ended(worker), 60)
    has_come = "order 2" in data_in(net.home / "got")
    state = f"exits {worker.returncode}: {worker.said()[-90:]}" if has_ended(worker, 2) else "runs"
    finish(
        not has_come or has_ended(worker), f"order 2 {'came' if has_come else 'did not come'}, and the worker {state}"
    )
