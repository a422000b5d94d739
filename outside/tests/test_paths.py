"""Only two certificates for one batch show that a follower answered, and for writes only at a busy rate."""

import pytest
from paper import ALICE, NODES, Paper, certificate

from witness.judge.paths import BUSY_WRITES_PER_S, BY_FOLLOWERS

ROOT = bytes(32)


@pytest.mark.parametrize(
    ("carried", "makers", "is_busy", "shown"),
    [
        ("live", [1, 2], False, 1),
        ("live", [1, 1], False, 0),
        ("receipts", [1, 2], True, 1),
        ("receipts", [1, 1], True, 0),
        ("receipts", [1, 2], False, 0),
    ],
)
def test_evidence_of_followers(carried: str, makers: list[int], is_busy: bool, shown: int) -> None:
    p = Paper()
    for _ in range(BUSY_WRITES_PER_S * is_busy):
        p.append(p.sign(ALICE))
    for maker in makers:
        p.vouch(ROOT, certificate(ROOT, {0: NODES[0], maker: NODES[maker]}), carried)
    assert p.verdict().counts[BY_FOLLOWERS[carried]] == shown
