"""Judges a record against the promises. It looks at nothing else, so a kept record can be judged again."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from math import inf

from ..proofs import Certificate, Directory, Handover, bits, charter_name
from ..record import (
    PROGRESS_LIMIT_S,
    Attempt,
    Backlog,
    Chain,
    Clock,
    Counted,
    Event,
    Fault,
    Floor,
    Founding,
    Head,
    Logged,
    Outage,
    Replaced,
    Rushed,
    Seen,
    Ticketed,
    Trouble,
    Upgraded,
    Vouched,
    Worked,
)
from ..wire import Change, Cursor, PolicyChange
from .floors import judge_floors
from .groups import judge_group
from .namespace import History, Namespace
from .pace import count_pace
from .parallel import map_all
from .paths import count_paths
from .tickets import judge_tickets

LAST_MOMENT_MS = 200
LATE_EXPIRIES = "pages read just before a token expired, once faults had begun"


@dataclass
class Verdict:
    violations: list[Trouble]
    counts: Counter[str]
    """How much of each kind of evidence there was."""
    by_old_build: list[Trouble]
    """What the build that a run upgraded from got wrong about floors. It does not fail the run."""


def judge(events: Iterable[Event]) -> Verdict:
    histories: dict[str, History] = defaultdict(History)
    founding, found, outages = Founding("", ""), [], []
    backlogs: list[Backlog] = []
    replaced: list[Replaced] = []
    rushes: list[Rushed] = []
    fault_starts: list[float] = []
    upgraded_at: dict[str, float] = {}
    by_old_build: list[Trouble] = []
    handovers: dict[str, None] = {}
    vouched: dict[Vouched, None] = {}
    counts: Counter[str] = Counter()
    last_moments, clock_ms = [], inf
    for event in events:
        match event:
            case Attempt():
                histories[event.ns].attempts.append(event)
                counts[f"{event.outcome} via {event.via}"] += 1
                if event.outcome in ("refused", "not_yet") or event.reason == "busy":
                    counts[f"{event.outcome}: {event.reason}"] += 1
            case Seen():
                histories[event.ns].seen.append(event)
                counts[f"entries read via {event.via}"] += len(event.entries)
                if event.expires and event.entries and event.expires - event.entries[-1][1] < LAST_MOMENT_MS:
                    counts["pages read just before a token expired"] += 1
                    last_moments.append(event.done)
            case Head():
                histories[event.ns].heads.append(event)
                counts["heads"] += 1
            case Floor():
                histories[event.ns].floors.append(event)
            case Upgraded():
                upgraded_at[event.url] = event.at
            case Clock():
                clock_ms = event.ms
            case Logged():
                histories[event.ns].logged.append(event)
                counts["entries in final logs"] += event.entries
                counts["atomic batches in final logs"] += event.entries > 1
            case Vouched():
                vouched[event] = None
            case Chain():
                handovers |= dict.fromkeys(event.handovers)
            case Founding():
                founding = event
            case Fault():
                counts[f"fault: {event.what.split()[0]}"] += 1
                fault_starts.append(event.start)
            case Outage():
                outages.append(event)
            case Backlog():
                backlogs.append(event)
            case Ticketed():
                histories[event.ns].tickets.append(event)
            case Worked():
                histories[event.ns].worked.append(event)
            case Replaced():
                replaced.append(event)
            case Rushed():
                rushes.append(event)
            case Counted():
                counts[f"counted by nodes: {event.name}"] += event.rise
            case Trouble():
                found.append(event)
    counts.update(count_paths(vouched, histories))
    claims = list(dict.fromkeys(one[:3] for one in vouched))
    counts.update(namespaces=len(histories), certificates=len(claims), handovers=len(handovers))
    counts[LATE_EXPIRIES] += sum(done > min(fault_starts, default=inf) for done in last_moments)
    directory = Directory(bytes.fromhex(founding.policy))
    found += _certificates(directory, founding, handovers, claims)
    for key in replaced:
        found += _replaced(key, directory, histories, counts)
    for rush in rushes:
        counts.update(count_pace(rush, histories[rush.ns].attempts, fault_starts))
    for ns, history in histories.items():
        namespace = Namespace(founding.network, ns, history, clock_ms)
        found += namespace.judge()
        for promise, what in (*judge_tickets(namespace, counts), *judge_group(namespace, counts)):
            found.append(Trouble(promise, f"{ns[:12]}: {what}"))
        for promise, what, is_old in judge_floors(namespace, upgraded_at):
            (by_old_build if is_old else found).append(Trouble(promise, f"{ns[:12]}: {what}"))
        changes = (entry.write.action for entry in namespace.log if isinstance(entry.write.action, PolicyChange))
        counts.update(f"changes: {Change(change.kind).name.lower()}" for change in changes)
        if close_at := namespace.policy.settings.get("close_at"):
            late = (entry.time >= close_at for entry in namespace.log if isinstance(entry.write.action, bytes))
            counts["bids that only an extension let in"] += sum(late)
        reads = (seen for seen in history.seen if seen.via == "socket" and seen.entries)
        counts["reads that began inside a batch"] += sum(namespace.cuts_batch(seen.entries[0][0]) for seen in reads)
        lines = (namespace.landed_at(attempt) for attempt in history.attempts if attempt.pipeline)
        counts["lines that an ordered writer gathered"] += sum(namespace.cuts_batch(seq) for seq in lines if seq)
        counts["roles given back"] += sum(entry.write.since is not None for entry in namespace.log)
        counts["trims inside a batch"] += sum(namespace.cuts_batch(floor) for _, floor in namespace.policy.trims)
        if namespace.policy.retentions:
            counts["floors set by a retention"] += len({floor.seq for floor in history.floors})
        expelled = (seen for seen in history.seen if bytes.fromhex(seen.reader) in namespace.policy.revoked_at)
        counts["entries read by keys that were then revoked"] += sum(len(seen.entries) for seen in expelled)
        counts["returns from public to private"] += sum(ended < inf for _, ended in namespace.policy.public)
    for backlog in backlogs:
        found += _backlog(backlog, histories[backlog.ns])
    for outage in outages:
        found += _outage(outage, histories)
    return Verdict(found, counts, by_old_build)


def _certificates(
    directory: Directory, founding: Founding, handovers: Iterable[str], vouched: list[tuple[str, str, str]]
) -> Iterator[Trouble]:
    if directory.network.hex() != founding.network:
        yield Trouble("certified", "the founding policy does not hash to the network ID")
    for text in handovers:
        if fault := directory.learn(Handover.read(Cursor(bytes.fromhex(text)))):
            yield Trouble("certified", f"a handover is unsound: {fault}")
    roots: dict[tuple[str, int], str] = {}
    faults = map_all(partial(_fault_in, directory), vouched)
    for (_, root, text), fault in zip(vouched, faults, strict=True):
        certificate = Certificate.read(Cursor(bytes.fromhex(text)))
        if fault:
            yield Trouble("certified", f"batch {certificate.index} of {charter_name(certificate)}: {fault}")
        elif roots.setdefault((certificate.committee, certificate.index), root) != root:
            yield Trouble("same-for-all", f"batch {certificate.index} of {charter_name(certificate)} has two roots")


def _fault_in(directory: Directory, claim: tuple[str, str, str]) -> str | None:
    ns, root, text = map(bytes.fromhex, claim)
    certificate = Certificate.read(Cursor(text))
    if not bits(ns).startswith(certificate.committee):
        return f"it speaks for {ns.hex()[:12]}, which is not its own"
    return directory.fault_in(certificate, root)


def _replaced(
    replaced: Replaced, directory: Directory, histories: dict[str, History], counts: Counter[str]
) -> Iterator[Trouble]:
    """No committee that still seats the key answers what was asked afterwards."""
    seating = {
        charter_name(charter)
        for charter in directory.charters.values()
        if any(seat[:32].hex() == replaced.key for seat in (*charter.members.values(), *charter.outgoing.values()))
    }
    for history in histories.values():
        answers: list[Attempt | Head] = [a for a in history.attempts if a.charter and a.sent > replaced.at]
        answers += (h for h in history.heads if h.charter and h.asked and h.asked > replaced.at)
        counts["answers since a key was replaced"] += len(answers)
        for answer in answers:
            if answer.charter in seating:
                yield Trouble("replaced-keys", f"{replaced.key[:12]} still had a seat for {answer}")


def _backlog(backlog: Backlog, history: History) -> Iterator[Trouble]:
    attempts = [a for a in history.attempts if a.signer in backlog.signers]
    in_time = {a.hash for a in attempts if a.outcome == "saved" and a.done <= backlog.end + PROGRESS_LIMIT_S}
    if late := {a.hash for a in attempts} - in_time:
        yield Trouble("drains", f"{backlog.ns[:12]}: {len(late)} writes of a backlog were not saved in time")


def _outage(outage: Outage, histories: dict[str, History]) -> Iterator[Trouble]:
    for ns, history in histories.items():
        attempts = [a for a in history.attempts if outage.start < a.sent and a.done < outage.end]
        heads = [h for h in history.heads if h.asked and outage.start < h.asked and h.done < outage.end]
        answers: list[Attempt | Head] = [*attempts, *heads]
        for answer in answers:
            if answer.charter in outage.charters:
                yield Trouble("needs-majority", f"answered while most members were down: {answer}")
        if ns in outage.spared and not any(a.outcome == "saved" for a in attempts):
            yield Trouble("others-go-on", f"{ns[:12]} saved nothing while other committees were down")
