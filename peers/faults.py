#!/usr/bin/env python3
"""Measures the peers' failover, and NATS with many streams. Prints one JSON line a run."""

import argparse
import json
import random
import signal
import sys
import time
from pathlib import Path

from clusters import PEERS, Json, NatsFlush, Setup, result


def failover(args: argparse.Namespace, setup: Setup) -> Json:
    """The client talks to a follower, so the gap is the cluster's, without a reconnect."""
    peer = PEERS[args.peer]
    with peer.cluster(setup) as cluster:
        leader = cluster.one_stream()
        load = cluster.load(peer.protocol, (leader + 1) % 3, rate=args.rate, secs=args.seconds)
        time.sleep(3 + random.random())  # any phase of the heartbeat
        cluster.servers[leader].send_signal(signal.SIGKILL if args.how == "kill" else signal.SIGSTOP)
        return {"peer": args.peer, "how": args.how, **result(load)}


def streams(args: argparse.Namespace, setup: Setup) -> Json:
    """Creates streams, writes once to each, sits idle, then kills node 0."""
    with NatsFlush(setup) as cluster:
        time.sleep(1)
        run: Json = {"empty": cluster.idle(3)}
        run["create"] = result(cluster.tool("nats-create", cluster.port(1), args.count, 180))
        created = run["create"]["created"]
        run["first_write"] = cluster.probe(1, created, 60)
        time.sleep(args.seconds)
        run["idle"] = cluster.idle(args.seconds)
        run["killed_meta_leader"] = cluster.meta_leader(1) == "n0"
        run["recover"] = cluster.probe(1, created, 90, first=cluster.servers[0].kill)
        return run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", required=True, type=Path, help="a folder on the disk to measure")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--base-port", type=int, default=24200)
    tests = parser.add_subparsers(required=True)
    test = tests.add_parser("failover", help=failover.__doc__)
    test.add_argument("peer", choices=["nats/each", "nats-flush/each", "etcd"])
    test.add_argument("how", choices=["kill", "freeze"])
    test.add_argument("--rate", type=int, default=1000)
    test.set_defaults(run=failover)
    test = tests.add_parser("streams", help=streams.__doc__)
    test.add_argument("count", type=int)
    test.set_defaults(run=streams)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the servers are still stopped
    for _ in range(args.repeats):
        print(json.dumps(args.run(args, Setup(args.data, args.base_port, pin=True))), flush=True)


if __name__ == "__main__":
    main()
