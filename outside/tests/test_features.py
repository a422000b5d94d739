"""Plants faults in records of tickets, groups, replaced keys and a rush."""

import pytest
from paper import ALICE, NODES, NS, OWNER, STRANGER, Paper

from witness import wire
from witness.judge.pace import HELD, count_pace
from witness.record import Attempt, Replaced, Rushed, Ticketed, Worked, glimpse_of

LONG_AGO_MS, FAR_AHEAD_MS = 1, 1 << 40


def ticketed(*lapses: int | None) -> Paper:
    p = Paper()
    p.events += (Ticketed(NS.hex(), next(p.clock), lapse) for lapse in lapses)
    return p


def test_data_after_a_lapse_is_caught() -> None:
    p = ticketed(LONG_AGO_MS)
    p.save(p.sign(ALICE))
    assert p.broken() == {"lapsed-tickets"}
    p.events.append(Ticketed(NS.hex(), next(p.clock), None))
    assert p.broken() == {"lapsed-tickets"}


def test_a_lapse_stops_no_repeat_no_revocation_and_no_renewed_app() -> None:
    p = Paper()
    earlier = p.save(p.sign(ALICE))
    p.events.append(Ticketed(NS.hex(), next(p.clock), LONG_AGO_MS))
    p.tell(earlier, "saved", 7)
    p.tell(p.sign(ALICE), "not_yet", reason="ticket_lapsed")
    p.save(p.sign(OWNER, wire.revoke(STRANGER.public)))
    p.events.append(Ticketed(NS.hex(), next(p.clock), None))
    p.save(p.sign(ALICE))
    assert p.broken() == set()


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_lapse_that_has_not_come_is_caught(is_withdrawn: bool) -> None:
    p = ticketed(FAR_AHEAD_MS)
    p.events += [Ticketed(NS.hex(), next(p.clock), None, is_withdrawal=True)] * is_withdrawn
    p.tell(p.sign(ALICE), "not_yet", reason="ticket_lapsed")
    assert p.broken() == (set() if is_withdrawn else {"true-reasons"})


@pytest.mark.parametrize(
    ("promise", "fate"),
    [
        (None, ["taken", "taken"]),
        (None, ["rejected", "rejected", "letter"]),
        ("dead-letters", ["rejected", "rejected", "letter", "taken"]),
        ("dead-letters", []),
        ("dead-letters", ["rejected", "rejected"]),
        ("dead-letters", ["rejected", "letter"]),
        ("dead-letters", ["rejected", "rejected", "letter", "letter"]),
    ],
)
def test_each_entry_is_taken_or_has_one_letter(promise: str | None, fate: list[str]) -> None:
    p = Paper()
    *others, last = map(glimpse_of, p.log)
    p.events += [Worked(NS.hex(), "taken", others), *(Worked(NS.hex(), how, [last]) for how in fate)]
    assert p.broken() == {promise} - {None}


@pytest.mark.parametrize(
    ("is_excused", "fate"),
    [
        (True, [("taken", 2), ("rejected", 3), ("rejected", 3)]),
        (False, [("rejected", 2), ("rejected", 2), ("taken", 3)]),
        (False, [("taken", 2), ("rejected", 2), ("rejected", 3)]),
    ],
)
def test_a_letters_entry_is_taken_only_by_a_worker_that_lost_it(is_excused: bool, fate: list[tuple[str, int]]) -> None:
    p = Paper()
    *others, last = map(glimpse_of, p.log)
    p.events += [Worked(NS.hex(), "taken", others, 1), *(Worked(NS.hex(), how, [last], at) for how, at in fate)]
    p.events.append(Worked(NS.hex(), "letter", [last]))
    assert p.broken() == (set() if is_excused else {"dead-letters"})


def test_a_letter_of_another_payload_is_caught() -> None:
    p = Paper()
    entries = list(map(glimpse_of, p.log))
    p.events += [Worked(NS.hex(), how, entries, at) for at, how in enumerate(("taken", "rejected", "rejected"))]
    p.events.append(Worked(NS.hex(), "letter", [(*entries[4][:3], "another")]))
    assert p.broken() == {"same-for-all"}


@pytest.mark.parametrize(("key", "broken"), [(NODES[1], {"replaced-keys"}), (STRANGER, set())])
def test_a_replaced_key_that_keeps_its_seat_is_caught(key: wire.Key, broken: set[str]) -> None:
    p = Paper()
    p.events.append(Replaced(key.public.hex(), next(p.clock)))
    assert p.broken() == set()
    p.save(p.sign(ALICE))
    assert p.broken() == broken


@pytest.mark.parametrize(
    ("each_second", "copies", "is_held"),
    [
        ([100, 100, 0, 200], 1, True),
        ([100, 100, 0, 150], 1, False),
        ([100, 50, 0, 250], 1, False),
        ([50, 50, 0, 100], 2, False),
    ],
)
def test_a_peak_or_a_repeat_does_not_pass_for_a_held_rate(each_second: list[int], copies: int, is_held: bool) -> None:
    times = [second + 0.5 for second, count in enumerate(each_second) for _ in range(count)]
    attempts = [Attempt("socket", "", "", "", "", at, at, "saved", seq) for seq, at in enumerate(times)]
    assert count_pace(Rushed("", 100, 0, 4), attempts * copies, fault_starts=[2])[HELD] == is_held
