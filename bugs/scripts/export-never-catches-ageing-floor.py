"""A namespace keeps its entries for 2 s, and gets one every 2 ms. Its owner exports it five times, from a node that is 20 ms away.
Each export must give a file that verifies, that reaches the entries saved before it began, and that starts with the entries that were
kept: with none that had aged out, and without leaving out one that was still kept at its end. The control keeps entries for an hour."""

import json
import socket
import subprocess
import threading
import time

from recordkit import CONTROL, main, until

AGE_S, EXPORTS, ONE_WAY_S, RELAY_PORT = 3600 if CONTROL else 2, 5, 0.01, 14100
# A majority's time differs a little from the host's.
TRAIL_S = 0.25


def background(work, *args) -> threading.Thread:
    (thread := threading.Thread(target=work, args=args, daemon=True)).start()
    return thread


def relay(target: int) -> str:
    server = socket.create_server(("127.0.0.1", RELAY_PORT))

    def carry(source, sink) -> None:
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while chunk := source.recv(1 << 20):
                time.sleep(ONE_WAY_S)
                sink.sendall(chunk)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve() -> None:
        for _ in range(200):
            near, far = server.accept()[0], socket.create_connection(("127.0.0.1", target))
            background(carry, near, far), background(carry, far, near)

    background(serve)
    return f"http://127.0.0.1:{RELAY_PORT}"


def data(read) -> list[dict]:
    return [entry for entry in map(json.loads, read.stdout.splitlines()) if entry.get("kind") == "data"]


def fault_of_export(net, far, file: str) -> str | None:
    read = net.command("read", "brief", "--json", *far)
    if read.returncode or not (before := data(read)):
        return f"a plain read exits {read.returncode}: {read.stderr.strip()}"
    began = time.time()
    export = net.command("export", "brief", "--out", file, *far)
    ended = time.time()
    if export.returncode:
        return f"export exits {export.returncode} after {ended - began:.1f} s: {export.stderr.strip()}"
    if (verify := net.command("verify", file)).returncode:
        return f"verify exits {verify.returncode}: {verify.stderr.strip()}"
    held = data(net.command("read", "--export", file, "--network", net.id, "--json"))
    seqs = {entry["seq"] for entry in held}
    if not held or max(seqs) < before[-1]["seq"]:
        return f"the export does not reach entry {before[-1]['seq']}"
    if (late := began - held[0]["time"] / 1000 - AGE_S) > TRAIL_S:
        return f"the export holds an entry that was {late:.2f} s past its age"
    if lacking := {entry["seq"] for entry in before if entry["time"] / 1000 + AGE_S > ended + TRAIL_S} - seqs:
        return f"the export lacks {len(lacking)} entries that were still kept"
    return None


def scene(net) -> tuple[bool, str]:
    far = ("--node", relay(net.found()[0].port), "--network", net.id)
    net.run("ns", "create", "brief", "--max-age", f"{AGE_S}s")
    command, done = [net.binary, "write", "brief", "--lines"], threading.Event()
    net.helpers.append(
        writer := subprocess.Popen(command, env=net.env, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
    )

    def write() -> None:
        while not done.wait(0.002):
            writer.stdin.write(b"price\n")

    def is_steady() -> bool:
        entries = data(net.command("read", "brief", "--json"))
        return bool(entries) and entries[-1 if CONTROL else 0]["seq"] > 500

    writing = background(write)
    try:
        until("the log is steady", is_steady, 60)
        faults = [fault_of_export(net, far, f"{n}.export") for n in range(EXPORTS)]
        if writer.poll() is not None:
            raise RuntimeError(f"the writer exited {writer.returncode}")
    finally:
        done.set(), writing.join()
    faults = list(filter(None, faults))
    return bool(faults), f"{len(faults)} of {EXPORTS} exports failed" + "".join(f": {fault}" for fault in faults[:1])


main(scene)
