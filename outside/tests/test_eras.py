"""Plants faults in the record of a run with one recovery. Each must be reported as the promise that it breaks."""

import pytest

from witness.eras.judge import judge
from witness.record import Attempt, Banned, Disaster, Event, Glimpse, Seen, Undone

NS = "lot"
CREATED, KEPT, LOST, NEW = (1, 0, "owner", ""), (2, 1, "ann", "kept"), (3, 11, "ann", "lost"), (3, 21, "bob", "new")
HALF = (4, 22, "ann", "0123456789abcdef of 4-5")
DISASTER = Disaster(safe_until=10, recovered=20, spared=[])


def sent(entry: Glimpse, pipeline: str = "") -> Attempt:
    seq, time, signer, content = entry
    return Attempt("python", NS, signer, content, content, time, time + 1, "saved", seq, pipeline=pipeline)


def seen(via: str, *entries: Glimpse) -> Seen:
    return Seen(via, NS, "", via, 1, 0, entries)


SOUND: list[Event] = [
    *(sent(KEPT), sent(LOST), sent(NEW), DISASTER, Banned("bob", 16, 17), seen("final", CREATED, KEPT, NEW)),
    *(seen("python_app", CREATED, KEPT, LOST), Undone(NS, "python_app", 2), seen("python_app", NEW)),
    *(seen("pipe_app", CREATED, KEPT, KEPT, NEW), seen("pipe_group", KEPT, LOST, NEW, CREATED)),
]


@pytest.mark.parametrize(
    ("promise", "without", "added"),
    [
        (None, None, []),
        ("saved-is-kept", DISASTER, [DISASTER._replace(safe_until=15)]),
        ("saved-is-kept", DISASTER, [DISASTER._replace(spared=[NS])]),
        ("saved-is-kept", None, [sent((4, 22, "ann", "later"))]),
        ("exactly-once", None, [seen("final", (4, 22, "ann", "kept"))]),
        ("whole-batches", None, [sent(HALF)._replace(outcome="unknown"), seen("final", HALF)]),
        ("nothing-invented", sent(NEW), []),
        ("refused-for-ever", sent(NEW), [sent(NEW)._replace(outcome="refused")]),
        ("in-order", None, [sent(NEW, "writer"), sent(KEPT, "writer")]),
        ("revoked", None, [Banned("bob", 5, 6)]),
        ("gap-free", Undone(NS, "python_app", 2), []),
        ("gap-free", None, [seen("http_ranges", CREATED, NEW)]),
        ("gap-free", None, [seen("pipe_archive", CREATED, NEW)]),
        ("told-of-loss", None, [seen("typescript_app", CREATED, KEPT, LOST)]),
        ("told-of-loss", None, [seen("pipe_archive", CREATED, KEPT, LOST)]),
        ("groups", SOUND[-1], [seen("pipe_group", CREATED, NEW)]),
    ],
)
def test_a_planted_fault_is_named(promise: str | None, without: Event | None, added: list[Event]) -> None:
    verdict = judge([*(event for event in SOUND if event != without), *added])
    assert {trouble.promise for trouble in verdict.violations} == {promise} - {None}
