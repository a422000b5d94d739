"""Plants faults in a record in which Alice's and Reader's roles are withdrawn at entries 7 and 8."""

import pytest
from paper import ALICE, DESK, NS, OWNER, READER, STRANGER, Paper

from witness import wire
from witness.wire import Role

GRANT = wire.grant(Role.WRITER, [ALICE.public])


@pytest.fixture
def p() -> Paper:
    p = Paper()
    p.save(p.sign(OWNER, wire.withdraw([Role.WRITER], ALICE.public)))
    p.save(p.sign(OWNER, wire.withdraw([Role.READER], READER.public)))
    return p


def test_a_write_after_the_withdrawal(p: Paper) -> None:
    p.save(p.sign(ALICE))
    assert p.broken() == {"authorised"}


def test_a_read_after_the_withdrawal(p: Paper) -> None:
    p.save(p.sign(OWNER))
    p.show(READER, 8, start=8)
    assert p.broken() == set()
    p.show(READER, 9, start=8)
    assert p.broken() == {"private"}


@pytest.mark.parametrize("since", [None, 6])
def test_an_old_grant(p: Paper, since: int | None) -> None:
    p.save(p.sign(OWNER, GRANT, since=since))
    assert p.broken() == {"withdrawn"}


def test_an_invitation(p: Paper) -> None:
    p.save(p.sign(ALICE, wire.data(b"back", DESK.invite(NS, ALICE.public, 5000))))
    assert p.broken() == {"withdrawn"}


def test_a_withdrawal_by_a_key_without_the_rank(p: Paper) -> None:
    p.save(p.sign(STRANGER, wire.withdraw([Role.INVITER], DESK.public)))
    assert p.broken() == {"authorised"}


def test_a_leaving_that_no_admin_has_allowed(p: Paper) -> None:
    p.save(p.sign(DESK, wire.withdraw([Role.INVITER], DESK.public)))
    assert p.broken() == {"authorised"}


def test_a_former_inviters_grants_stand_and_it_makes_no_more(p: Paper) -> None:
    p.save(p.sign(DESK, GRANT, since=7))
    p.save(p.sign(OWNER, wire.ALLOW_WITHDRAWALS))
    p.save(p.sign(DESK, wire.withdraw([Role.INVITER], DESK.public)))
    p.save(p.sign(ALICE))
    assert p.broken() == set()
    p.save(p.sign(DESK, wire.grant(Role.WRITER, [STRANGER.public])))
    assert p.broken() == {"authorised"}
