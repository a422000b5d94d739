"""Each planted fault must be named as the promise that it breaks, and an honest record as none."""

import itertools
from collections.abc import Callable
from dataclasses import replace

import pytest
from paper import ALICE, BOB, CHARTER, DESK, NODES, NS, OWNER, POLICY, READER, STRANGER, Paper, certificate

from witness import wire
from witness.proofs import Entry
from witness.record import LATEST, PROGRESS_LIMIT_S, Backlog, Outage, Seen, Trouble
from witness.wire import Cursor, Role, WriteId

Plant = Callable[[Paper], None]
PLANTS: dict[Plant, str] = {}
ROOT, MAJORITY = bytes(32), {0: NODES[0], 2: NODES[2]}


def breaks(promise: str) -> Callable[[Plant], None]:
    return lambda plant: PLANTS.update({plant: promise})


def invited() -> bytes:
    return wire.data(b"hello", DESK.invite(NS, STRANGER.public, 5000))


@breaks("saved-is-kept")
def lost_write(p: Paper) -> None:
    p.tell(p.sign(ALICE), "saved", 7)


@breaks("saved-is-kept")
def number_given_twice(p: Paper) -> None:
    p.save(p.sign(ALICE))
    p.tell(p.sign(ALICE), "saved", 7)


@breaks("saved-is-kept")
def retry_gets_another_number(p: Paper) -> None:
    p.tell(p.save(p.sign(ALICE)), "saved", 6)


@breaks("saved-is-kept")
def data_called_the_creation(p: Paper) -> None:
    p.tell(p.sign(ALICE), "saved", 1)


@breaks("saved-is-kept")
def strangers_creation_called_saved(p: Paper) -> None:
    p.tell(p.sign(STRANGER, wire.create(POLICY)), "saved", 1)


@breaks("saved-is-kept")
def second_creation_gets_another_number(p: Paper) -> None:
    p.tell(p.sign(STRANGER, wire.create(POLICY)), "saved", 2)


@breaks("saved-is-kept")
def conflict_called_saved(p: Paper) -> None:
    p.save(p.sign(ALICE, name="order"))
    p.tell(p.sign(ALICE, name="order"), "saved", 7)


@breaks("exactly-once")
def doubled_under_a_new_deadline(p: Paper) -> None:
    p.save(p.sign(ALICE, wire.data(b"bid"), "order"))
    p.tell(again := p.sign(ALICE, wire.data(b"bid"), "order"), "unknown")
    p.append(again)


@breaks("exactly-once")
def repeat_is_refused(p: Paper) -> None:
    p.save(p.sign(ALICE, wire.data(b"bid"), "order"))
    p.tell(p.sign(ALICE, wire.data(b"bid"), "order"), "refused", reason="expired")


@breaks("refused-for-ever")
def refused_write_lands(p: Paper) -> None:
    p.tell(write := p.sign(ALICE), "refused", reason="expired")
    p.save(write)


@breaks("true-reasons")
def refused_as_revoked_but_is_not(p: Paper) -> None:
    p.tell(p.sign(ALICE), "refused", 6, "revoked")


@breaks("true-reasons")
def conflict_with_nothing(p: Paper) -> None:
    p.tell(p.sign(ALICE, name="order"), "refused", 5, "conflict")


@breaks("nothing-invented")
def entry_that_nobody_sent(p: Paper) -> None:
    p.append(p.sign(ALICE))


@breaks("revoked")
def write_after_revocation(p: Paper) -> None:
    p.save(p.sign(BOB))


@breaks("authorised")
def write_by_a_stranger(p: Paper) -> None:
    p.save(p.sign(STRANGER))


@breaks("authorised")
def grant_by_a_writer(p: Paper) -> None:
    p.save(p.sign(ALICE, wire.grant(Role.WRITER, [STRANGER.public])))


@breaks("authorised")
def altered_payload(p: Paper) -> None:
    p.save(wire.read_write(Cursor(p.sign(ALICE, wire.data(b"bid 100")).raw.replace(b"bid 100", b"bid 999"))))


@breaks("authorised")
def forged_copy_called_saved(p: Paper) -> None:
    true = p.save(p.sign(ALICE))
    p.tell(wire.forge(true, true.signatures[0], bytes(64)), "saved", 7)


@breaks("true-reasons")
def true_write_refused_after_its_forgery(p: Paper) -> None:
    true = p.sign(ALICE)
    for write in (wire.forge(true, true.signatures[0], bytes(64)), true):
        p.tell(write, "refused", reason="bad_signature")


@breaks("authorised")
def write_after_close(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.CLOSE))
    p.save(p.sign(ALICE))


@breaks("authorised")
def invitation_of_a_revoked_key(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.revoke(DESK.public)))
    p.save(p.sign(STRANGER, invited()))


@breaks("authorised")
def invitation_of_version_1_that_has_expired(p: Paper) -> None:
    p.save(p.sign(STRANGER, wire.data(b"late", DESK.invite(NS, STRANGER.public, wire.INVITATION_VERSION_1 + 999))))


@breaks("authorised")
def write_by_a_fallen_grant(p: Paper) -> None:
    p.save(p.sign(STRANGER, invited()))
    p.save(p.sign(OWNER, wire.revoke(DESK.public, grants_fall=True)))
    p.save(p.sign(STRANGER))


def share_ownership(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.set_owners(2, [OWNER.public, READER.public, DESK.public])))


def appoint(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.grant(Role.ADMIN, [ALICE.public, READER.public])))


@breaks("authorised")
def change_below_the_threshold(p: Paper) -> None:
    share_ownership(p)
    p.save(p.sign(OWNER, wire.MAKE_PUBLIC))


@breaks("authorised")
def change_with_a_share_of_no_owner(p: Paper) -> None:
    share_ownership(p)
    p.save(p.sign([OWNER, READER, ALICE], wire.MAKE_PUBLIC))


@breaks("exactly-once")
def one_change_by_two_sets_of_owners(p: Paper) -> None:
    share_ownership(p)
    p.save(p.sign([OWNER, READER], wire.MAKE_PUBLIC, "open"))
    p.tell(again := p.sign([OWNER, DESK], wire.MAKE_PUBLIC, "open"), "unknown")
    p.append(again)


@breaks("authorised")
def admin_appoints_an_admin(p: Paper) -> None:
    appoint(p)
    p.save(p.sign(ALICE, wire.grant(Role.ADMIN, [STRANGER.public])))


@breaks("authorised")
def admin_revokes_an_admin(p: Paper) -> None:
    appoint(p)
    p.save(p.sign(ALICE, wire.revoke(READER.public)))


@breaks("authorised")
def admin_deletes(p: Paper) -> None:
    appoint(p)
    p.save(p.sign(ALICE, wire.DELETE))


@breaks("authorised")
def inviter_revokes_anothers_writer(p: Paper) -> None:
    p.save(p.sign(DESK, wire.revoke(ALICE.public)))


@breaks("authorised")
def write_by_a_grant_that_fell_with_an_admin(p: Paper) -> None:
    appoint(p)
    p.save(p.sign(ALICE, wire.grant(Role.INVITER, [NODES[0].public])))
    p.save(p.sign(NODES[0], wire.grant(Role.WRITER, [STRANGER.public])))
    p.save(p.sign(OWNER, wire.revoke(ALICE.public, grants_fall=True)))
    p.save(p.sign(STRANGER))


@breaks("authorised")
def write_after_the_closing_time(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.close_at(2000)))
    p.save(p.sign(ALICE), time=2000)


@breaks("true-reasons")
def closed_before_its_time(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.close_at(1 << 40)))
    p.tell(p.sign(ALICE), "refused", reason="closed")


@breaks("true-reasons")
def expired_before_its_deadline(p: Paper) -> None:
    p.tell(wire.sign(ALICE, NS, WriteId(1 << 40, bytes(8)), wire.data(b"")), "refused", reason="expired")


@breaks("time")
def stamped_in_the_future(p: Paper) -> None:
    p.save(wire.sign(ALICE, NS, WriteId(1 << 40, bytes(8)), wire.data(b"")), time=1 << 39)


@breaks("authorised")
def change_after_the_deletion(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.DELETE))
    p.save(p.sign(OWNER, wire.MAKE_PUBLIC))


@breaks("true-reasons")
def refused_as_deleted_but_is_not(p: Paper) -> None:
    p.tell(p.sign(ALICE), "refused", 6, "deleted")


@breaks("trimmed")
def read_after_the_deletion(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.DELETE))
    p.show(OWNER, 1, pushed=False)


@breaks("saved-is-kept")
def dropped_before_its_age(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.retain(1 << 30)))
    p.floor(4)


@breaks("saved-is-kept")
def dropped_after_the_retention_was_lifted(p: Paper) -> None:
    for max_age_ms in (1, None):
        p.save(p.sign(OWNER, wire.retain(max_age_ms)))
    p.floor(4)
    p.floor(5)


@breaks("trimmed")
def floor_goes_back(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.retain(1)))
    p.floor(5)
    p.floor(4)


@breaks("trimmed")
def read_below_a_retentions_floor(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.retain(1)))
    p.floor(5)
    p.show(OWNER, 4, start=4, pushed=False)


@breaks("expect-seq")
def saved_at_another_number(p: Paper) -> None:
    p.save(p.sign(ALICE, expect_seq=9))


@breaks("in-order")
def predecessor_missing(p: Paper) -> None:
    p.save(p.sign(ALICE, after=p.sign(ALICE).id))


@breaks("in-order")
def hole_in_a_pipeline(p: Paper) -> None:
    p.tell(p.sign(ALICE), "unknown", pipeline="lines")
    p.tell(write := p.sign(ALICE), "saved", p.append(write), pipeline="lines")


@breaks("time")
def time_goes_back(p: Paper) -> None:
    p.save(p.sign(ALICE), time=999)


@breaks("time")
def saved_past_its_deadline(p: Paper) -> None:
    p.save(p.sign(ALICE), time=9001)


@breaks("real-time")
def later_write_is_ordered_first(p: Paper) -> None:
    early, late = p.sign(ALICE), p.sign(ALICE)
    late_seq = p.append(late)
    p.save(early)
    p.tell(late, "saved", late_seq)


@breaks("gap-free")
def reader_skips(p: Paper) -> None:
    p.show(OWNER, 1, 2)
    p.show(OWNER, 4)


@breaks("gap-free")
def reader_repeats(p: Paper) -> None:
    p.show(OWNER, 1, 2, 2)


@breaks("gap-free")
def reader_starts_late(p: Paper) -> None:
    p.show(OWNER, 4, start=3)


@breaks("gap-free")
def log_skips_a_number(p: Paper) -> None:
    p.tell(write := p.sign(ALICE), "unknown")
    p.log.append(Entry(8, 1000, write))


@breaks("same-for-all")
def reader_saw_another_entry(p: Paper) -> None:
    p.tell(other := p.sign(ALICE), "unknown")
    p.show(OWNER, p.append(p.sign(ALICE)), start=7)
    p.log[-1] = replace(p.log[-1], write=other)


@breaks("same-for-all")
def head_of_another_history(p: Paper) -> None:
    p.head(6, root=ROOT)


@breaks("same-for-all")
def two_roots_for_one_batch(p: Paper) -> None:
    for root in (ROOT, b"x" * 32):
        p.vouch(root, certificate(root, MAJORITY))


@breaks("never-backward")
def stale_head(p: Paper) -> None:
    p.head(5)


@breaks("private")
def revoked_reader_reads_on(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.revoke(READER.public)))
    p.save(p.sign(ALICE))
    p.show(READER, 7, 8, start=7)


@breaks("private")
def revoked_reader_asks_for_old_entries(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.revoke(READER.public)))
    p.show(READER, 1, pushed=False)


@breaks("private")
def read_before_its_grant(p: Paper) -> None:
    p.show(STRANGER, 1)
    p.save(p.sign(OWNER, wire.grant(Role.READER, [STRANGER.public])))


@breaks("private")
def pushed_after_the_return_to_private(p: Paper) -> None:
    for action in (wire.MAKE_PUBLIC, wire.MAKE_PRIVATE, None):
        p.save(p.sign(OWNER, action))
    p.show(STRANGER, 9, start=9)
    p.save(p.sign(OWNER, wire.MAKE_PUBLIC))


@breaks("private")
def pushed_after_the_token_expired(p: Paper) -> None:
    p.show(READER, 1, expires=700)


@breaks("trimmed")
def read_below_the_floor(p: Paper) -> None:
    p.save(p.sign(OWNER, wire.trim(6)))
    p.show(OWNER, 5, start=5, pushed=False)


@breaks("private")
def writer_reads(p: Paper) -> None:
    p.show(ALICE, 1)


@breaks("certified")
def signed_by_a_minority(p: Paper) -> None:
    p.vouch(ROOT, certificate(ROOT, {0: NODES[0]}))


@breaks("certified")
def signed_by_an_impostor(p: Paper) -> None:
    p.vouch(ROOT, certificate(ROOT, {0: NODES[0], 1: STRANGER}))


@breaks("certified")
def certificate_for_other_items(p: Paper) -> None:
    p.vouch(b"x" * 32, certificate(ROOT, MAJORITY))


@breaks("certified")
def generation_with_no_handover(p: Paper) -> None:
    p.vouch(ROOT, certificate(ROOT, MAJORITY, generation=1))


@breaks("needs-majority")
def saved_with_no_majority(p: Paper) -> None:
    start = next(p.clock)
    p.save(p.sign(ALICE))
    p.events.append(Outage([CHARTER], [], start, next(p.clock)))


@breaks("others-go-on")
def bystander_stalls(p: Paper) -> None:
    start = next(p.clock)
    p.tell(p.sign(ALICE), "unknown")
    p.events.append(Outage(["80/1@0"], [NS.hex()], start, next(p.clock)))


@breaks("drains")
def backlog_outlasts_the_limit(p: Paper) -> None:
    p.tell(write := p.sign(ALICE), "unknown")
    p.events.append(Backlog(NS.hex(), [ALICE.public.hex()], end := next(p.clock)))
    p.clock = itertools.count(end + int(PROGRESS_LIMIT_S))
    p.save(write)


@breaks("gap-free")
def the_latest_goes_back(p: Paper) -> None:
    p.show(READER, 2, 5, 4)
    seen = p.events.pop()
    assert isinstance(seen, Seen)
    p.events.append(seen._replace(via=LATEST))


@breaks("progress")
def stuck_after_healing(p: Paper) -> None:
    p.events.append(Trouble("progress", "a write never got a verdict"))


@pytest.mark.parametrize("plant", PLANTS, ids=lambda plant: plant.__name__)
def test_a_planted_fault_is_caught(plant: Plant) -> None:
    plant(paper := Paper())
    assert paper.broken() == {PLANTS[plant]}


def test_an_honest_record_passes() -> None:
    p = Paper()
    p.tell(first := p.sign(ALICE, name="order"), "unknown")
    p.save(first)
    p.tell(first, "saved", 7)
    p.tell(p.sign(ALICE, name="order"), "refused", 7, "conflict")
    p.tell(p.sign(BOB), "refused", 6, "revoked")
    p.tell(p.sign(STRANGER), "not_yet", reason="not_writer")
    p.save(p.sign(ALICE, after=first.id, expect_seq=8))
    p.tell(p.sign(ALICE, expect_seq=8), "refused", 8, "seq_passed")
    p.save(p.sign(STRANGER, invited()))
    p.save(p.sign(OWNER, wire.revoke(DESK.public)))
    p.save(p.sign(STRANGER))
    p.save(p.sign(OWNER, wire.revoke(READER.public)))
    p.show(READER, *range(1, 13))
    p.head(12)
    p.tell(wire.forge(first, first.signatures[0], bytes(64)), "refused", reason="bad_signature")
    for action in (wire.trim(6), wire.MAKE_PUBLIC, wire.MAKE_PRIVATE):
        p.save(p.sign(OWNER, action))
    p.show(STRANGER, 14, 15, start=14)
    p.show(OWNER, 6, start=6, pushed=False, expires=1000)
    p.vouch(ROOT, certificate(ROOT, MAJORITY))
    p.save(p.sign(OWNER, wire.retain(1)))
    p.floor(7)
    p.floor(8)
    p.save(p.sign(OWNER, wire.set_owners(2, [OWNER.public, NODES[0].public])))
    p.save(p.sign([OWNER, NODES[0]], wire.grant(Role.ADMIN, [ALICE.public])))
    p.save(p.sign(ALICE, wire.revoke(STRANGER.public)))
    p.save(p.sign([OWNER, NODES[0]], wire.DELETE))
    p.tell(p.sign(ALICE), "refused", len(p.log), "deleted")
    p.floor(len(p.log))
    assert p.broken() == set()
