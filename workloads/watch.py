#!/usr/bin/env python3
"""Counts the bytes that watchers of a price cost, while it changes 20 times a second: `watch.py BINARY [SECONDS]`."""

import json
import re
import subprocess
import sys
import time
from contextlib import ExitStack
from tempfile import TemporaryDirectory, TemporaryFile

CHANGES_PER_S = 20
# An hour of earlier prices, since proofs grow with the log.
EARLIER = 3600 * CHANGES_PER_S
# IPv4 and TCP with time stamps.
HEADER_BYTES = 52


def traffic(pid: int) -> tuple[int, int]:
    """The bytes and the packets, both ways, of a process's TCP connections."""
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--oneline"], text=True)
    own = " ".join(line for line in sockets.splitlines() if f"pid={pid}," in line)

    def total(names: str) -> int:
        return sum(map(int, re.findall(rf" (?:{names}):(\d+)", own)))

    return total("bytes_sent|bytes_received"), total("segs_out|segs_in")


def main(binary: str, seconds: str = "30") -> None:
    with TemporaryDirectory() as home, ExitStack() as stack:

        def command(words: str) -> list[str]:
            return [binary, *words.split(), "--json", "--home", home]

        stack.callback(subprocess.run, command("dev stop"), capture_output=True)
        url = json.loads(subprocess.check_output(command("dev --detach --nodes 5 --members 5")))["nodes"][0][
            "url"
        ]
        ns = json.loads(subprocess.check_output(command("ns create price --public")))["ns"]
        subprocess.check_output(command("write price --lines"), input=b"0\n" * EARLIER)
        events = ["curl", "-sN", "--noproxy", "*", "-H", "Accept: text/event-stream"]
        ways = {
            "every entry, with proofs": command("read price --follow --from last"),
            "the latest, with proofs": command("read price --follow --latest 500ms"),
            "the latest, as events": [*events, f"{url}/v1/ns/{ns}/entries?latest=500ms"],
        }
        outputs = {way: stack.enter_context(TemporaryFile()) for way in ways}
        watchers = {
            way: stack.enter_context(subprocess.Popen(ways[way], stdout=outputs[way])) for way in ways
        }
        for watcher in watchers.values():
            stack.callback(watcher.kill)
        time.sleep(2)
        before, began = {way: traffic(watcher.pid) for way, watcher in watchers.items()}, time.monotonic()
        with subprocess.Popen(
            command("write price --lines"), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
        ) as writer:
            assert writer.stdin
            for change in range(int(seconds) * CHANGES_PER_S):
                time.sleep(max(0, began + change / CHANGES_PER_S - time.monotonic()))
                writer.stdin.write(b'{"price": %d}\n' % (100_000 + change))
                writer.stdin.flush()
        took = time.monotonic() - began
        for way, watcher in watchers.items():
            size, packets = (now - then for now, then in zip(traffic(watcher.pid), before[way], strict=True))
            outputs[way].seek(0)
            updates, hourly_mb = outputs[way].read().count(b'"seq"') - 1, 3600 / took / 1e6
            print(
                f"{way}: {updates / took:.1f} updates a second of {size // updates} bytes, {size * hourly_mb:.2f} MB "
                f"an hour, or {(size + HEADER_BYTES * packets) * hourly_mb:.2f} with the packets' headers"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
