"""Each way to break an atomic batch must be named as the promise that it breaks, and an honest record as none."""

from collections.abc import Callable
from dataclasses import replace

import pytest
from paper import ALICE, BOB, OWNER, READER, Paper

from witness import wire
from witness.record import Attempt, Seen
from witness.wire import Batch, Key, Write

Plant = Callable[[Paper], None]
PLANTS: dict[Plant, str] = {}
THREE = Batch(3, 0, bytes(32), [b"debit", b"credit", b"note"])
FIRST = 8
"""The number that follows the owner's leave."""


def breaks(promise: str) -> Callable[[Plant], None]:
    return lambda plant: PLANTS.update({plant: promise})


def three(p: Paper, key: Key = ALICE) -> Write:
    return p.sign(key, THREE.encode())


def rest_of(write: Write, skipped: int) -> Write:
    return replace(wire.forge(write, THREE.encode(), THREE.skip(skipped).encode()), forged=False)


def tell_lines(p: Paper, write: Write, seqs: list[int]) -> None:
    """As an ordered writer does that has gathered them."""
    sent = next(p.clock)
    for payload, seq in zip(THREE.payloads, seqs, strict=False):
        p.tell(write, "saved", seq, pipeline="lines")
        told = p.events.pop()
        assert isinstance(told, Attempt)
        p.events.append(told._replace(content=wire.payload_hash(payload).hex(), hash="", sent=sent))


@breaks("whole-batches")
def only_its_first_entries_land(p: Paper) -> None:
    p.tell(write := three(p), "unknown")
    p.append(write, parts=2)
    p.save(p.sign(ALICE))


@breaks("whole-batches")
def the_log_ends_inside_it(p: Paper) -> None:
    p.tell(write := three(p), "saved", p.append(write, parts=2))


@breaks("whole-batches")
def only_its_last_entries_land(p: Paper) -> None:
    p.tell(write := three(p), "unknown")
    p.append(rest_of(write, 1))


@breaks("whole-batches")
def another_write_comes_between(p: Paper) -> None:
    p.tell(write := three(p), "unknown")
    p.tell(other := p.sign(ALICE), "unknown")
    p.append(write, parts=1)
    p.append(other)
    p.append(rest_of(write, 1))


@breaks("whole-batches")
def its_entries_have_two_times(p: Paper) -> None:
    p.tell(write := three(p), "saved", p.append(write, parts=1))
    p.append(rest_of(write, 1), time=1001)


@breaks("whole-batches")
def a_head_shows_part_of_it(p: Paper) -> None:
    p.tell(write := three(p), "unknown")
    p.append(write)
    p.head(FIRST + 1)


@breaks("exactly-once")
def it_lands_twice(p: Paper) -> None:
    p.tell(write := three(p), "unknown")
    p.append(write)
    p.append(write)


@breaks("saved-is-kept")
def it_is_told_its_last_number(p: Paper) -> None:
    p.tell(write := three(p), "saved", p.append(write) + 2)


@breaks("saved-is-kept")
def a_gathered_line_is_told_its_batchs_number(p: Paper) -> None:
    p.append(write := three(p))
    p.tell(write, "unknown")
    tell_lines(p, write, [FIRST, FIRST, FIRST + 2])


@breaks("nothing-invented")
def a_gathered_batch_has_a_line_too_many(p: Paper) -> None:
    p.append(write := three(p))
    tell_lines(p, write, [FIRST, FIRST + 1])


@breaks("revoked")
def a_revoked_key_sends_it(p: Paper) -> None:
    p.save(three(p, BOB))


@breaks("authorised")
def the_owner_has_forbidden_batches(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.allow_batches(False)))
    p.save(three(p))


@breaks("authorised")
def one_payload_is_changed(p: Paper) -> None:
    p.tell(write := replace(wire.forge(three(p), b"note", b"vote"), forged=False), "unknown")
    p.append(write)


@breaks("same-for-all")
def a_reader_is_told_that_it_ends_sooner(p: Paper) -> None:
    p.save(three(p))
    p.show(READER, FIRST, start=FIRST)
    seen = p.events.pop()
    assert isinstance(seen, Seen)
    seq, time, signer, content = seen.entries[0]
    p.events.append(seen._replace(entries=[(seq, time, signer, content.replace(f"-{FIRST + 2}", f"-{FIRST + 1}"))]))


@breaks("trimmed")
def its_trimmed_part_is_served(p: Paper) -> None:
    p.save(three(p))
    p.save(p.sign(OWNER, wire.trim(FIRST + 1)))
    p.show(READER, FIRST, FIRST + 1, start=FIRST, pushed=False)


@pytest.fixture
def paper() -> Paper:
    paper = Paper()
    paper.save(paper.sign(OWNER, wire.allow_batches(True)))
    return paper


@pytest.mark.parametrize("plant", PLANTS, ids=lambda plant: plant.__name__)
def test_a_planted_fault_is_caught(plant: Plant, paper: Paper) -> None:
    plant(paper)
    assert paper.broken() == {PLANTS[plant]}


def test_an_honest_record_passes(paper: Paper) -> None:
    write = paper.sign(ALICE, THREE.encode(), expect_seq=FIRST)
    paper.tell(wire.forge(write, THREE.encode(), THREE.skip(1).encode()), "refused", reason="malformed")
    paper.save(write)
    paper.tell(write, "saved", FIRST)
    paper.tell(paper.sign(ALICE, expect_seq=FIRST + 1), "refused", FIRST + 2, "seq_passed")
    paper.append(gathered := three(paper))
    tell_lines(paper, gathered, [FIRST + 3, FIRST + 4, FIRST + 5])
    paper.save(paper.sign(OWNER, wire.trim(FIRST + 1)))
    paper.show(READER, *range(FIRST + 1, FIRST + 7), start=FIRST + 1, pushed=False)
    paper.head(FIRST + 6)
    assert paper.broken() == set()
