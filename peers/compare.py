#!/usr/bin/env python3
"""Runs Keelway, NATS JetStream and etcd in turn on this process's cores, at each rate.

Writes OUT/results.json and OUT/p99.svg after every run, and prints one JSON line a run.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from clusters import PEERS, RUN_LIMIT_S, Json, Setup, result
from plot import plot

KEELWAY = "keelway"
HELD_P99_MS = 50
GIVE_UP_P99_MS = 1000


def auction(args: argparse.Namespace, rate: int) -> list[str]:
    flags = ["auction", "--gateways=0", "--nodes=3", "--members=3"]
    flags += ["--readers=0", "--quiet-namespaces=0", f"--connections={args.connections}"]
    return [*flags, f"--rate={rate}", f"--seconds={args.seconds}", f"--payload={args.payload}"]


def batches(args: argparse.Namespace, rate: int) -> list[str]:
    workload = args.out / "batches.toml"
    workload.write_text(f"""
        seconds = {args.seconds}
        network = {{ nodes = 3, members = 3 }}
        namespaces = [{{ name = "log", batches = true }}]
        [[writes]]
        name = "batches"
        to = "log"
        gateways = 0
        connections = {args.connections}
        payload = {args.payload}
        batch = {args.batch}
        rate = {rate / args.batch}
    """)
    return [str(workload)]


def run_keelway(args: argparse.Namespace, rate: int) -> Json:
    command = [args.keelway, "bench", *(batches if args.batch > 1 else auction)(args, rate), "--json"]
    done = subprocess.run([*command, f"--data={args.out}"], stdout=subprocess.PIPE, timeout=RUN_LIMIT_S)
    if not done.stdout:
        sys.exit(f"`{' '.join(command)}` exited with {done.returncode} and no report")
    run = json.loads(done.stdout)
    if run["violations"]:
        sys.exit(f"Keelway broke a promise, so it has no speed: {run}")
    waits = {f"{name}_ms": run["ack_ms"][name] for name in ("p50", "p99", "p999", "max")}
    return {"sent": run["sent"] * args.batch, "acked": run["saved"] * args.batch, **waits}


def run_peer(args: argparse.Namespace, name: str, rate: int) -> Json:
    peer = PEERS[name]
    plan = {"rate": rate, "secs": args.seconds, "size": args.payload, "conns": args.connections}
    with peer.cluster(Setup(args.out, args.base_port, args.pin)) as cluster:
        run = result(cluster.load(peer.protocol, cluster.one_stream(), linger_ms=peer.linger_ms, **plan))
    return {field: run[field] for field in ("sent", "acked", "p50_ms", "p99_ms", "p999_ms", "max_ms")}


def is_under(run: Json, limit_ms: int) -> bool:
    return run["p99_ms"] is not None and run["p99_ms"] < limit_ms


def main() -> None:
    everyone = [KEELWAY, *PEERS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", nargs="+", type=int, help="messages a second")
    parser.add_argument("--out", required=True, type=Path, help="a folder on the disk to measure")
    parser.add_argument("--only", nargs="+", choices=everyone, default=everyone)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10, help="measured, after a warm-up")
    parser.add_argument("--payload", type=int, default=256, help="bytes")
    parser.add_argument("--connections", type=int, default=4)
    parser.add_argument("--batch", type=int, default=1, help="messages under one of Keelway's signatures")
    parser.add_argument("--keelway", default="keelway", help="a release build")
    parser.add_argument("--pin", action="store_true", help="a quarter of the cores for each peer process")
    parser.add_argument("--base-port", type=int, default=24200)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the servers are still stopped
    args.out.mkdir(parents=True, exist_ok=True)

    runs: list[Json] = []
    setting = {name: getattr(args, name) for name in ("seconds", "payload", "connections", "batch", "pin")}
    report = {**setting, "cores": len(os.sched_getaffinity(0)), "runs": runs}
    names = args.only
    for rate in sorted(args.rates):
        for name in names * args.repeats:
            os.sync()  # so that the last run's writeback doesn't land in this one
            run = run_keelway(args, rate) if name == KEELWAY else run_peer(args, name, rate)
            held = run["acked"] == run["sent"] and is_under(run, HELD_P99_MS)
            runs.append({"name": name, "rate": rate, "held": held, **run})
            print(json.dumps(runs[-1]), flush=True)
            (args.out / "results.json").write_text(json.dumps(report, indent=1) + "\n")
            plot(report, args.out / "p99.svg")
        # One that was overwhelmed in every repeat is spared the higher rates.
        alive = {run["name"] for run in runs if run["rate"] == rate and is_under(run, GIVE_UP_P99_MS)}
        names = [name for name in names if name in alive]


if __name__ == "__main__":
    main()
