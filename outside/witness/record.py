"""The record of a run: what clients sent and got back. It is all that the judge sees.

Each process appends JSON lines to a file of its own. Times are the host's monotonic clock, in seconds.
Bytes are hexadecimal.
"""

import json
import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from .proofs import Entry
from .wire import payload_hash

now = time.monotonic
PROGRESS_LIMIT_S = 60.0
"""How long anything may take once every fault has been undone."""


def clock_ms() -> int:
    return int(time.time() * 1000)


class Attempt(NamedTuple):
    """One sending of a write, and its outcome. What a client does not show is empty."""

    via: str
    ns: str
    signer: str
    id: str
    content: str
    sent: float
    done: float
    outcome: str
    seq: int | None = None
    """The number that it was saved at, or the one that its refusal names."""
    reason: str = ""
    hash: str = ""
    expect_seq: int | None = None
    charter: str = ""
    pipeline: str = ""
    """Names an ordered writer. Its attempts are recorded in the order in which they were given to it."""
    forged: bool = False
    parts: Sequence[str] = ()
    """The hashes of the payloads of an atomic batch that a client was given."""


Glimpse = tuple[int, int, str, str]
"""An entry as a reader saw it: number, time, signer, and payload's hash with its batch's numbers. Hashes are cut."""


def glimpse(seq: int, time_ms: int, signer: str, payload: bytes | None, span: tuple[int, int] | None = None) -> Glimpse:
    content = "" if payload is None else payload_hash(payload)[:8].hex()
    return seq, time_ms, signer[:12], f"{content} of {span[0]}-{span[1]}" if span else content


def glimpse_of(entry: Entry) -> Glimpse:
    payload = entry.write.action if isinstance(entry.write.action, bytes) else None
    return glimpse(entry.seq, entry.time, entry.write.signer.hex(), payload, entry.span())


LATEST = "events of the latest"
"""The way of a reader that asks only for the newest entries. It may pass over others, but never goes back."""


class Seen(NamedTuple):
    """Entries that were handed to a reader. One `stream` must run from `start` with no gap or repeat."""

    via: str
    ns: str
    reader: str
    stream: str
    start: int | None
    done: float
    entries: Sequence[Glimpse]
    asked: float | None = None
    """When the request or the event stream was sent, if that is known."""
    expires: int | None = None
    """When the reader's token does."""


class Head(NamedTuple):
    """A client was told a namespace's size. `asked` is None for a page that was pushed."""

    via: str
    ns: str
    asked: float | None
    done: float
    size: int
    root: str = ""
    charter: str = ""


class Floor(NamedTuple):
    """A node declined a read, since entries below `seq` are trimmed or deleted."""

    ns: str
    asked: float
    done: float
    seq: int
    url: str = ""


class Upgraded(NamedTuple):
    """The node's old build had stopped by then, and its new one had not started."""

    url: str
    at: float


class Clock(NamedTuple):
    """The wall clock, which the nodes share unless a fault moves theirs, at the record's time 0."""

    ms: float


class Vouched(NamedTuple):
    """A certificate, and the root to which the answers that came with it lead."""

    ns: str
    root: str
    certificate: str
    carried: str = ""
    """What came with it: `receipts`, a `live` page, a `range`, or nothing but a head."""
    second: int = 0
    """When it came, by the wall clock."""


class Founding(NamedTuple):
    network: str
    policy: str


class Chain(NamedTuple):
    handovers: Sequence[str]


class Logged(NamedTuple):
    """A write in the final log, read after everything has healed, or just before it was trimmed."""

    ns: str
    seq: int
    time: int
    write: str
    entries: int = 1
    """How many numbers in a row it has there."""


def logged(ns: bytes, entries: Iterable[Entry]) -> Iterator[Logged]:
    for _, (first, *rest) in groupby(entries, lambda one: (one.write.hash, one.time, one.seq - one.write.part)):
        yield Logged(ns.hex(), first.seq, first.time, first.write.raw.hex(), 1 + len(rest))


class Fault(NamedTuple):
    what: str
    start: float
    end: float


class Outage(NamedTuple):
    """From `start` to `end`, these charters had no running majority, and the `spared` namespaces had one."""

    charters: Sequence[str]
    spared: Sequence[str]
    start: float
    end: float


class Backlog(NamedTuple):
    """All that these keys wrote was sent during an outage, which ended at `end`. The load went on."""

    ns: str
    signers: Sequence[str]
    end: float


class Disaster(NamedTuple):
    """What was saved from `safe_until` to `recovered` may be lost, except in the `spared` namespaces."""

    safe_until: float
    recovered: float
    spared: Sequence[str]


class Undone(NamedTuple):
    """A reader was told that a recovery has lost what it saw after `kept`."""

    ns: str
    stream: str
    kept: int


class Banned(NamedTuple):
    """An app's ban of this key succeeded."""

    key: str
    sent: float
    done: float


class Ticketed(NamedTuple):
    """An operator signed a ticket for this namespace's app, which replaces the last, or began to withdraw that."""

    ns: str
    at: float
    writes_until: int | None
    is_withdrawal: bool = False


class Worked(NamedTuple):
    """A group's sink has `taken` or `rejected` these entries, or its dead-letter namespace has a `letter` of each."""

    ns: str
    how: str
    entries: Sequence[Glimpse]
    fence: int = 0
    """That of the claim under which the sink had them. One claim's batches are recorded in their order."""


class Replaced(NamedTuple):
    """The command that replaces this key of a node had succeeded by then."""

    key: str
    at: float


class Rushed(NamedTuple):
    """From before the first fault until after the last, so many writes a second were due in this namespace."""

    ns: str
    rate: float
    start: float
    end: float


class Counted(NamedTuple):
    """The rise of a node's own counter. It proves no promise, only that the load reached that code."""

    name: str
    rise: int


class Trouble(NamedTuple):
    """A broken promise that shows only while running, such as a wait that never ended."""

    promise: str
    what: str


Event = (
    Attempt
    | Seen
    | Head
    | Floor
    | Upgraded
    | Clock
    | Vouched
    | Founding
    | Chain
    | Logged
    | Fault
    | Outage
    | Backlog
    | Disaster
    | Undone
    | Banned
    | Ticketed
    | Worked
    | Replaced
    | Rushed
    | Counted
    | Trouble
)
KINDS = {k.__name__: k for k in Event.__args__}
_ENCODE = json.JSONEncoder(separators=(",", ":"), check_circular=False).encode


class Recorder:
    def __init__(self, folder: Path, name: str) -> None:
        self._file = (folder / f"{name}.jsonl").open("a")

    def __call__(self, event: Event) -> None:
        self._file.write(_ENCODE([type(event).__name__, *event]) + "\n")

    def close(self) -> None:
        self._file.close()


def load(files: Iterable[Path]) -> Iterator[Event]:
    for path in files:
        with path.open() as lines:
            for line in lines:
                kind, *fields = json.loads(line)
                yield KINDS[kind](*fields)
