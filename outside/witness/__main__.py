"""Loads a Keelway network through faults, records what clients see, and judges that against the promises."""

import argparse
import asyncio
import gc
import multiprocessing
import os
import secrets
import shutil
import signal
import sys
import tempfile
from collections import Counter
from math import ceil
from pathlib import Path

from .eras import judge as eras
from .faults import BEFORE_UPGRADE, KINDS, ON_OWN_DISKS, SURVIVABLE, Faults
from .judge import LATE_EXPIRIES, judge
from .judge.pace import HELD
from .judge.paths import BY_FOLLOWERS
from .load.cast import SDKS, SIDESHOWS
from .load.client import Client, Stage
from .load.rush import RATE_PER_PROCESS
from .network import Network
from .packets import enter_namespace
from .play import play
from .proofs import Directory
from .record import LATEST, Clock, Trouble, clock_ms, load, now

EXAMPLES_SHOWN = 3
STEERING_NODES = 18
"""Gateways steer nobody unless their site has four nodes beside its members."""
NEEDED = [
    *(f"saved via {via}" for via in ("socket", "http", "cli")),
    *(f"entries read via {via}" for via in ("socket", "http", "events", LATEST, "cli")),
    *(f"refused: {reason}" for reason in ("revoked", "conflict", "seq_passed", "closed")),
    "not_yet: not_writer",
    "entries read by keys that were then revoked",
]
"""A run that lacks any of this evidence has not tested what it claims to."""
NEEDED_OF = {
    **{sdk: [f"saved via {sdk}", f"entries read via {sdk}"] for sdk in SDKS},
    "hall": [
        *("returns from public to private", "pages read just before a token expired"),
        *(BY_FOLLOWERS["live"], BY_FOLLOWERS["range"]),
    ],
    "surges": [BY_FOLLOWERS["receipts"]],
    "oddities": ["refused: bad_signature", "not_yet: not_entitled", "changes: trim"],
    "lots": ["not_yet: over_rate", "not_yet: over_size", "bids that only an extension let in"],
    "batches": [
        *("atomic batches in final logs", "reads that began inside a batch", "trims inside a batch"),
        *("not_yet: no_batches", "refused: malformed", "lines that an ordered writer gathered"),
    ],
    "councils": ["changes: set_owners", "changes: delete", "refused: deleted", "floors set by a retention"],
    "withdrawals": ["changes: withdraw", "not_yet: withdrawn", "not_yet: no_withdrawals", "roles given back"],
    "tickets": ["not_yet: ticket_lapsed", "writes sent after their ticket had lapsed", "tickets renewed"],
    "workers": ["entries that workers took", "dead letters"],
}
NEEDED_OF_FAULT = {
    "overload": "unknown: busy",
    "fill": "not_yet: disk_full",
    "hub": "counted by nodes: visitors of hubs that then failed",
    "clocks": "counted by nodes: clock_faults",
    "lossy": "counted by nodes: strands_added",
    "rekey": "answers since a key was replaced",
}


def arguments() -> argparse.Namespace:
    def words(text: str) -> list[str]:
        return [word for word in text.split(",") if word]

    parser = argparse.ArgumentParser(
        "outside/run", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--binary", type=Path, default=os.environ.get("KEELWAY_BIN"), help="the keelway binary")
    add("--seed", type=int, default=1, help="picks the faults' order, targets and lengths")
    add("--rate", type=float, default=3000, help="steady writes a second, beside those of the races")
    add("--rush", type=float, default=0, help="further writes a second to one namespace, at which the faults then aim")
    add("--sdks", type=words, default=",".join(SDKS), help="the SDKs to use too")
    add("--sideshows", type=words, default=",".join(SIDESHOWS), help="the further parts of the load")
    add("--record", type=Path, help="a new folder in which to keep the record; else only a failure's is kept")
    add("--judge", type=Path, metavar="RECORD", help="only judge this record again")
    add = parser.add_argument_group("on a network of its own").add_argument
    add("--nodes", type=int, default=7, help="how many nodes")
    add("--members", type=int, default=3, help="the size of a committee")
    add("--faults", type=words, help="the kinds of fault, if not all that the other flags allow")
    add("--power-cuts", action="store_true", help="as root: reboots also drop what was not flushed, and disks fill up")
    add("--clock-jumps", action="store_true", help="with libfaketime: the nodes' clocks jump")
    add("--lossy", action="store_true", help="as root: links carry packets of 1,500 bytes, and lose some")
    add("--hubs", action="store_true", help="gateways use hubs and steer clients, however few they are")
    add("--relays", action="store_true", help="the hall's pages are so heavy that gateways pass them on")
    add("--upgrade-from", type=Path, metavar="BINARY", help="start as this build, whose command line stays in use")
    add("--roll-with", type=Path, metavar="BINARY", help="a neighbouring build, which half of the nodes start as")
    add("--disasters", type=int, default=0, help="play an app's life through this many recoveries, as the load")
    add("--rounds", type=int, default=2, help="how often each kind comes")
    add("--hold", type=float, default=2.0, help="about how many seconds a fault lasts")
    add = parser.add_argument_group("on a network that exists, where you cause the faults").add_argument
    add("--network", help="its ID")
    add("--urls", type=words, help="its nodes' URLs, with commas between")
    add("--seconds", type=float, default=60, help="how long to load it; undo every fault by then")
    args = parser.parse_args()
    usual = [fault.__name__ for fault in SURVIVABLE + ON_OWN_DISKS * args.power_cuts] + ["clocks"] * args.clock_jumps
    usual += ["hub"] * bool(args.hubs and args.sdks and args.nodes >= STEERING_NODES)
    usual += ["lossy"] * args.lossy
    usual += ["rekey"] * (args.members >= 5)
    args.faults = [] if args.network else args.faults or usual
    for given, known in ((args.faults, KINDS), (args.sdks, SDKS), (args.sideshows, SIDESHOWS)):
        if unknown := {*given} - {*known}:
            parser.error(f"unknown: {', '.join(unknown)}; choose from {', '.join(known)}")
    if ("lossy" in args.faults and not args.lossy) or (args.lossy and args.network):
        parser.error("the fault `lossy` needs --lossy, and that needs a network of its own")
    # An earlier release knows only some of the load, and tickets take an operator's key.
    unfit = (
        ["lots", "batches", "withdrawals", "tickets", "workers"]
        if args.upgrade_from
        else ["tickets"] * bool(args.network)
    )
    args.extras = args.sdks + [one for one in args.sideshows if one not in unfit]
    if args.disasters:
        args.extras = [one for one in args.extras if one == "batches"]
    if not (args.judge or args.binary) or bool(args.network) != bool(args.urls):
        parser.error("give --binary or KEELWAY_BIN, and --network and --urls together or not at all")
    return args


def record(args: argparse.Namespace, folder: Path) -> None:
    operator = secrets.token_bytes(32) if "tickets" in args.extras else b""

    def stage(network: str, urls: list[str]) -> Stage:
        shared = multiprocessing.get_context("spawn")
        binary, name = args.binary.resolve(), secrets.token_hex(8)
        return Stage(
            network,
            urls,
            binary,
            folder,
            args.seed,
            name,
            args.rate,
            shared.Semaphore(0),
            shared.Event(),
            shared.Event(),
            shared.Event(),
            shared.RawArray("q", len(urls) if "hall" in args.extras else 0),
            old_binary=None if args.disasters else args.upgrade_from and args.upgrade_from.resolve(),
            pings=bool(args.network),
            batches="batches" in args.extras,
            withdrawals="withdrawals" in args.extras,
            hubs=args.hubs,
            relays=args.relays,
            rush=args.rush,
            owed=shared.RawArray("q", ceil(args.rush / RATE_PER_PROCESS)),
            operator=operator,
        )

    if args.network:
        return asyncio.run(play(stage(args.network, args.urls), args.extras, lambda *_: asyncio.sleep(args.seconds)))
    first_build = (args.upgrade_from or args.binary).resolve()
    network = Network(
        first_build,
        folder / "network",
        args.nodes,
        args.members,
        args.power_cuts,
        args.clock_jumps,
        args.hubs,
        args.lossy,
        operator,
        args.roll_with and args.roll_with.resolve(),
    )

    async def disturb(client: Client, directory: Directory) -> None:
        client.record(Clock(clock_ms() - now() * 1000))
        faults = Faults(client, network, directory, args.hold)
        await faults.recover()
        if args.upgrade_from:
            await faults.run(BEFORE_UPGRADE, 1)
            await faults.run(["upgrade"], 1)
        await faults.run(args.faults, args.rounds, last=["promote"] * bool(args.roll_with))

    try:
        own = stage(network.id, [node.url for node in network.nodes])
        shutil.copytree(folder / "network" / "keys", folder / "home" / "keys")
        if args.disasters:
            from .eras import story

            asyncio.run(story.play(own, network, args))
        else:
            asyncio.run(play(own, args.extras, disturb))
    finally:
        network.close()


def show(label: str, troubles: list[Trouble]) -> Counter[str]:
    """Prints the first few for each promise, and counts them all."""
    broken: Counter[str] = Counter()
    for promise, what in troubles:
        broken[promise] += 1
        if broken[promise] <= EXAMPLES_SHOWN:
            print(f"{label} {promise}: {what}")
    return broken


def report(folder: Path, args: argparse.Namespace) -> bool:
    gc.disable()  # The judge keeps millions of objects to its end, and collecting only walks over them.
    verdict = (eras.judge if args.disasters else judge)(load(sorted(folder.glob("*.jsonl"))))
    for name, count in sorted(verdict.counts.items()):
        print(f"{count:>10,} {name}")
    if by_old_build := show("THE OLD BUILD broke", verdict.by_old_build):
        print(f"{by_old_build.total()} violations by the old build, before the upgrade", dict(by_old_build))
    broken = show("VIOLATION of", verdict.violations)
    needed = NEEDED + [name for extra in args.extras for name in NEEDED_OF[extra]]
    needed += [NEEDED_OF_FAULT[kind] for kind in args.faults if kind in NEEDED_OF_FAULT]
    # One round can have so few expiries that each falls where the hall stands still.
    if "hall" in args.extras and not args.network and args.rounds > 1:
        needed.append(LATE_EXPIRIES)
    needed += ["counted by nodes: parcels_carried", "counted by nodes: hubs_lost"] * args.hubs
    needed += ["counted by nodes: relayed_pages"] * args.relays
    needed += [HELD] * bool(args.rush and not args.network)
    if args.disasters:
        needed = eras.NEEDED + ["entries of atomic batches in final logs"] * ("batches" in args.extras)
    if missing := [name for name in needed if not verdict.counts[name]]:
        print(f"NO EVIDENCE of {', '.join(missing)}")
    print(f"{broken.total()} violations", dict(broken) or "")
    return not broken and not missing


def main() -> int:
    args, start = arguments(), now()
    if args.judge:
        return not report(args.judge, args)
    if args.lossy:
        enter_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = (args.record or Path(tempfile.mkdtemp(prefix="keelway-outside-"))).resolve()
    folder.mkdir(parents=True, exist_ok=not args.record)
    print(f"seed {args.seed}, recording in {folder}", flush=True)
    record(args, folder)
    passed = report(folder, args)
    if passed and not args.record:
        shutil.rmtree(folder)
    print(f"{'passed' if passed else f'FAILED: see {folder}'}; seed {args.seed}, {now() - start:.0f} s")
    return not passed


if __name__ == "__main__":
    sys.exit(main())
