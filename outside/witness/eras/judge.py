"""Judges the record of a run with recoveries. The clients have checked the proofs, so this compares what they said."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

from ..judge import Verdict
from ..record import Attempt, Banned, Counted, Disaster, Event, Fault, Glimpse, Seen, Trouble, Undone

EXACTLY_ONCE = [
    *(f"{sdk}_{way}" for sdk in ("python", "typescript") for way in ("follow", "app", "group")),
    *("http_ranges", "http_events"),
]
IN_ORDER = ["pipe_app", "pipe_archive"]
"""These get a batch again if they were killed with it in hand."""
IN_ANY_ORDER = "pipe_group"
NEEDED = [
    *(f"saved via {via}" for via in ("cli", "python", "typescript", "proxy", "guest")),
    *(f"entries read via {via}" for via in (*EXACTLY_ONCE, *IN_ORDER, IN_ANY_ORDER)),
    *("bans", "refused: revoked", "times that a reader was told to undo", "saved writes that a recovery lost"),
]

Logs = dict[str, list[Glimpse]]


def judge(events: Iterable[Event]) -> Verdict:
    logs: Logs = defaultdict(list)
    copies: dict[tuple[str, str], list[Seen | Undone]] = defaultdict(list)
    counts: Counter[str] = Counter()
    found, attempts, disasters, bans = [], [], [], []
    for event in events:
        match event:
            case Seen(via="final"):
                logs[event.ns] += event.entries
                counts["entries in final logs"] += len(event.entries)
            case Seen():
                copies[event.stream, event.ns].append(event)
                counts[f"entries read via {event.via}"] += len(event.entries)
            case Undone():
                copies[event.stream, event.ns].append(event)
                counts["times that a reader was told to undo"] += 1
            case Attempt():
                attempts += _each_entry(event)
                counts[
                    f"saved via {event.via}" if event.outcome == "saved" else f"{event.outcome}: {event.reason}"
                ] += 1
            case Disaster():
                disasters.append(event)
            case Banned():
                bans.append(event)
                counts["bans"] += 1
            case Fault():
                counts[f"fault: {event.what.split()[0]}"] += 1
            case Counted():
                counts[event.name] += event.rise
            case Trouble():
                found.append(event)
    writes = Writes(logs, attempts, disasters)
    found += [*writes.outcomes(), *writes.order(), *writes.bans(bans)]
    counts["saved writes that a recovery lost"] = len({a.content for a in attempts if writes.is_lost(a)})
    for ns, log in logs.items():
        spans = Counter(span for *_, content in log if (span := content.partition(" of ")[2]))
        counts["entries of atomic batches in final logs"] += spans.total()
        for span, count in spans.items():
            first, last = map(int, span.split("-"))
            if count != last - first + 1:
                found.append(Trouble("whole-batches", f"{ns[:12]} has {count} entries of the batch {span}"))
    for (via, ns), told in copies.items():
        found += (Trouble(promise, f"{via} of {ns[:12]} {what}") for promise, what in _copy(via, told, logs[ns]))
    return Verdict(found, counts, [])


def _each_entry(attempt: Attempt) -> list[Attempt]:
    each = (
        attempt._replace(content=part, seq=attempt.seq and attempt.seq + at) for at, part in enumerate(attempt.parts)
    )
    return list(each) or [attempt]


class Writes:
    """No two writes have the same payload, so its hash finds a write in the final logs."""

    def __init__(self, logs: Logs, attempts: list[Attempt], disasters: list[Disaster]) -> None:
        self.attempts, self.disasters = attempts, disasters
        self.numbers: dict[tuple[str, str], list[int]] = {}
        for ns, log in logs.items():
            for seq, _, _, content in log:
                if content:
                    self.numbers.setdefault((ns, content[:16]), []).append(seq)

    def number(self, attempt: Attempt) -> int | None:
        return next(iter(self.numbers.get((attempt.ns, attempt.content[:16]), [])), None)

    def is_lost(self, attempt: Attempt) -> bool:
        return attempt.outcome == "saved" and self.number(attempt) != attempt.seq

    def may_be_lost(self, sent: float, done: float, ns: str = "") -> bool:
        return any(done > one.safe_until and sent < one.recovered and ns not in one.spared for one in self.disasters)

    def outcomes(self) -> Iterator[Trouble]:
        last = {(attempt.ns, attempt.content[:16]): attempt for attempt in self.attempts}
        for (ns, content), numbers in self.numbers.items():
            if len(numbers) > 1:
                yield Trouble("exactly-once", f"{ns[:12]} has one write at {numbers}")
            if (ns, content) not in last:
                yield Trouble("nothing-invented", f"nobody sent entry {numbers[0]} of {ns[:12]}")
        for one in self.attempts:
            if self.is_lost(one) and not self.may_be_lost(one.sent, one.done, one.ns):
                yield Trouble("saved-is-kept", f"{one} is at {self.number(one)}")
        for one in last.values():
            if one.outcome == "refused" and self.number(one) and not self.may_be_lost(one.sent, one.done, one.ns):
                yield Trouble("refused-for-ever", f"{one} is at {self.number(one)}")

    def order(self) -> Iterator[Trouble]:
        pipelines: dict[str, list[Attempt]] = defaultdict(list)
        for attempt in self.attempts:
            if attempt.pipeline:
                pipelines[attempt.pipeline].append(attempt)
        for first, second in (pair for pipeline in pipelines.values() for pair in pairwise(pipeline)):
            before, after = self.number(first), self.number(second)
            if after and (before > after if before else not self.may_be_lost(first.sent, first.done, first.ns)):
                yield Trouble("in-order", f"{second} is at {after}, and the write before it at {before}")

    def bans(self, bans: list[Banned]) -> Iterator[Trouble]:
        since = {ban.key: ban.done for ban in bans if not self.may_be_lost(ban.sent, ban.done)}
        for attempt in self.attempts:
            if attempt.signer in since and attempt.sent > since[attempt.signer] and self.number(attempt):
                yield Trouble("revoked", f"a key that the app had banned wrote {attempt}")


def _copy(via: str, told: list[Seen | Undone], log: list[Glimpse]) -> Iterator[tuple[str, str]]:
    """Whoever undid what it was told to undo must hold the start of the final log, and nothing else."""
    if via == IN_ANY_ORDER:
        got = {tuple(entry) for seen in told if isinstance(seen, Seen) for entry in seen.entries}
        has = [tuple(entry) in got for entry in log]
        if has != sorted(has, reverse=True):
            yield "groups", f"never got entry {has.index(False) + 1}"
        return
    copy: list[Glimpse] = []
    for event in told:
        if isinstance(event, Undone):
            del copy[event.kept :]
            continue
        for entry in event.entries:
            if via in IN_ORDER:
                del copy[entry[0] - 1 :]
            if entry[0] != len(copy) + 1:
                yield "gap-free", f"got entry {entry[0]} after {len(copy)}, at {event.done}"
                return
            copy.append(entry)
    if wrong := [entry for entry in copy if log[entry[0] - 1 : entry[0]] != [entry]]:
        yield "told-of-loss", f"still holds {len(wrong)} entries that the log lacks, from {wrong[0]}"
