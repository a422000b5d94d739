#!/usr/bin/env python3
"""Loads a Keelway network while its nodes fail, and checks the record against the promises. See README.md."""

import argparse
import json
import multiprocessing
import os
import pickle
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True

import apps
import busy
import eras
import eras_judge
import faults
import stewards
import story
import worker
from cluster import Cluster
from record import Weather
from worker import Verdict

INSIDE = "RECORD_KIT_INSIDE"
ALARMS = re.compile(r"panicked| ERROR |[Rr]eject|damage|fails its check|overflow|unexplained")


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=90, help="how long the faults last")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--members", type=int, default=3, choices=(3, 5))
    parser.add_argument(
        "--workers", type=int, default=2, help="beside the one whose namespaces have limits, soft closes and fills"
    )
    parser.add_argument("--namespaces", type=int, default=60, help="live at once, for each worker")
    parser.add_argument("--rate", type=int, default=300, help="steps a second, for each worker")
    parser.add_argument("--busy", type=int, default=2600, help="writes a second to the busy namespace")
    parser.add_argument(
        "--recoveries",
        type=int,
        default=0,
        help="lose a majority and recover this often, under the load of eras.py alone",
    )
    parser.add_argument("--whole-losses", type=float, default=0.7, help="the share of disasters that spare no member")
    parser.add_argument("--no-apps", action="store_true", help="leave out the apps and their groups")
    parser.add_argument(
        "--ballast", type=int, default=0, help="MB a second that are written and trimmed, to drive the cleaner"
    )
    parser.add_argument(
        "--cpus", help="run the nodes on these processors only, as taskset takes them, to overload them"
    )
    parser.add_argument(
        "--one-site",
        action="store_true",
        help="all but two nodes share a site, and so one member: over 35 nodes need relays",
    )
    parser.add_argument(
        "--own-committees", action="store_true", help="found the network with a committee for each namespace"
    )
    parser.add_argument(
        "--calms", type=float, default=0.4, help="the share of bouts after which all is left alone, and must catch up"
    )
    parser.add_argument("--faults", help=f"of {','.join(faults.NAMES)}, and squeeze")
    parser.add_argument("--at-once", type=int, default=4, help="the most faults in one bout")
    parser.add_argument("--moves", type=float, default=2, help="moves, carve-outs and transfers tried a second")
    parser.add_argument("--full-disks", action="store_true", help="keep the data in a tmpfs, so that `full` works")
    parser.add_argument(
        "--clocks", action="store_true", help="run the first node under FAKETIME_LIB, so that `clock` works"
    )
    parser.add_argument("--hasty", action="store_true", help="nodes replace a member that is silent for 3 s")
    parser.add_argument(
        "--power-cuts",
        action="store_true",
        help="keep the data on ext4 in loop files, so that a reboot drops what is not flushed",
    )
    parser.add_argument(
        "--lying-disks",
        action="store_true",
        help="a planted fault: fdatasync does nothing, so a run with --power-cuts must fail",
    )
    parser.add_argument(
        "--without", default="", help="what not to do, of fills,late-extensions,abandoned-plans. No check changes"
    )
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="judge a kept record again")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if all is well")
    args = parser.parse_args()
    if args.power_cuts and args.full_disks:
        parser.error("--power-cuts and --full-disks need different disks")
    return args


def run(args: argparse.Namespace, cluster: Cluster) -> list[Verdict]:
    binary = os.path.abspath(os.environ["KEELWAY_BIN"])
    access = cluster.found(binary, (binary,), args.nodes, args.members, 14000)
    weather = Weather((time.time() - time.monotonic()) * 1000, token_slack_ms=10**9 if args.clocks else 0)
    nemesis, pipes = faults.Nemesis(cluster, weather, args.seed, args.members, binary, args.moves), []
    nemesis.calm_share = args.calms
    if args.lying_disks:
        cluster.make_disks_lie()
    story.SIZES[:] = [None, None, 3, 5] if args.nodes > 5 else [None]
    jobs = [
        (worker.main, f"{args.seed}.{index}", args.namespaces, args.rate) for index in (*range(args.workers), "rooms")
    ]
    jobs += [(apps.main, str(args.seed))] * (not args.no_apps)
    jobs += [(busy.main, str(args.seed), args.busy, args.ballast)] * bool(args.busy)
    for main, *terms in [(eras.main, str(args.seed))] if args.recoveries else jobs:
        ours, theirs = multiprocessing.Pipe()
        multiprocessing.Process(target=main, args=(theirs, access, *terms, cluster.folder), daemon=True).start()
        theirs.close()
        pipes.append(ours)

    def order(what: str | Weather) -> list[Verdict]:
        nemesis.note(f"workers: {what}"[:60])
        for pipe in pipes:
            pipe.send(what)
        return [pipe.recv() for pipe in pipes]

    time.sleep(2)
    terms = args.seconds, args.faults.split(",") if args.faults else list(faults.NAMES), args.at_once
    stewards.Stewards(nemesis, args.whole_losses).run(args.recoveries, *terms) if args.recoveries else nemesis.run(
        *terms
    )
    if not any(node.admin("/status") for node in cluster.nodes):
        cluster.close()
        return [
            Verdict(nemesis.counts + cluster.counts, [*cluster.problems, ("saved-is-kept", "no node starts any more")])
        ]
    order("stop")
    order("settle")
    weather.healed = time.monotonic()
    for turn in range(args.members):
        nemesis.pass_leadership(turn)
        order("audit")
    order("settle")
    order("catch up")
    nemesis.blackout()
    nemesis.heal("the last blackout")
    order("export")
    weather.exported = time.monotonic()
    nemesis.counts["committees at the end"] = len(cluster.leaders())
    cluster.close()
    for node in cluster.nodes:
        lines = (node.folder / "log").read_text(errors="replace").splitlines()
        cluster.problems += [("log", f"{node.name}: {line[:400]}") for line in lines if ALARMS.search(line)]
    if args.power_cuts and not cluster.counts["power cuts that dropped an unflushed file"]:
        cluster.problems.append(("power-cuts", "no power cut dropped an unflushed file, so none was tested"))
    return [*order(weather), Verdict(nemesis.counts + cluster.counts, cluster.problems)]


def report(verdicts: list[Verdict], label: str) -> int:
    """Prints the verdicts, and gives the exit code. A record with no room for a planted fault proves nothing."""
    counts = sum((verdict.counts for verdict in verdicts), Counter[str]())
    violations = [violation for verdict in verdicts for violation in verdict.violations]
    print(json.dumps(dict(sorted(counts.items()))))
    for check in sorted({check for check, _ in violations}):
        examples = [what[:1500] for name, what in violations if name == check]
        print(f"BROKEN {check}, {len(examples)} times", *examples[:4], sep="\n  ")
    tried = [item for verdict in verdicts for item in verdict.planted.items()]
    missed = sorted({name for name, was_caught in tried if not was_caught})
    caught = {name for name, _ in tried} - set(missed)
    fault_count = sum(count for name, count in counts.items() if name.startswith("fault "))
    print(
        f"{'FAIL' if violations else 'INCONCLUSIVE' if missed or not caught else 'PASS'} {label}: {len(violations)} violations, "
        f"{counts['namespaces']} namespaces, {counts['entries']}+{counts['busy entries']} entries, {counts['attempts']} attempts, "
        f"{counts['entries read']}+{counts['busy entries read']} entries read, {fault_count} faults, "
        f"{len(caught)} planted faults caught, missed {missed}"
    )
    return 1 if violations or missed else 0 if caught else 2


def main() -> int:
    args = options()
    if args.judge:
        verdicts = [
            worker.judge_all(*pickle.loads(path.read_bytes())) for path in sorted(args.judge.glob("record-*.pickle"))
        ]
        verdicts += [busy.judge_all(pickle.loads(path.read_bytes())) for path in args.judge.glob("busy-*.pickle")]
        verdicts += [apps.judge_all(pickle.loads(path.read_bytes())) for path in args.judge.glob("apps-*.pickle")]
        verdicts += [
            eras_judge.judge_all(*pickle.loads(path.read_bytes())) for path in args.judge.glob("eras-*.pickle")
        ]
        return report(verdicts, "judged again")
    if "KEELWAY_BIN" not in os.environ:
        sys.exit("set KEELWAY_BIN to the keelway binary")
    if os.environ.get(INSIDE) != str(os.getpid()):
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], os.environ | {INSIDE: str(os.getpid())})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    folder = Path(tempfile.mkdtemp(prefix=f"record-{args.seed}-"))
    cluster = Cluster(folder, os.environ["FAKETIME_LIB"] if args.clocks else None, args.full_disks)
    cluster.cpus, cluster.one_site, cluster.flags = args.cpus, args.one_site, ["--own-committees"] * args.own_committees
    cluster.loop_disks = args.power_cuts
    apps.DISKS_FILL = args.full_disks
    story.WITHOUT.update(args.without.split(","))
    story.CROWDS[:] = [args.nodes] * args.one_site
    cluster.repair = 'review_every = "1s"\ndead_after = "3s"\n' if args.hasty else 'review_every = "2s"\n'
    try:
        verdicts = run(args, cluster)
    finally:
        cluster.close()
        cluster.remove_disks()
    if args.keep or any(verdict.violations for verdict in verdicts):
        print(f"the record, the faults and the nodes' logs are in {folder}")
    else:
        shutil.rmtree(folder)
    return report(verdicts, f"seed {args.seed}")


if __name__ == "__main__":
    sys.exit(main())
