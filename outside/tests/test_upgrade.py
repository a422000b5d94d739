"""Only what the old build got wrong about a retention's floor is set apart, and it is still reported."""

from paper import ALICE, OWNER, Paper

from witness import wire


def retained(*, lifted: bool = False) -> Paper:
    p = Paper()
    for max_age_ms in (1, None)[: 1 + lifted]:
        p.save(p.sign(OWNER, wire.retain(max_age_ms)))
    return p


def by_new_and_old(p: Paper) -> tuple[list[str], list[str]]:
    verdict = p.verdict()
    return [one.promise for one in verdict.violations], [one.promise for one in verdict.by_old_build]


def test_the_old_builds_floors_are_reported_apart() -> None:
    p = retained()
    p.floor(5)
    p.floor(4, "b")
    p.show(OWNER, 4, start=4, pushed=False)
    p.upgrade("a", "b")
    p.floor(5)
    assert by_new_and_old(p) == ([], ["trimmed", "trimmed"])


def test_a_floor_that_the_old_build_named_binds_the_new_one() -> None:
    p = retained()
    p.floor(5)
    p.upgrade("a", "b")
    p.floor(4)
    p.show(OWNER, 4, start=4, pushed=False)
    assert by_new_and_old(p) == (["trimmed", "trimmed"], [])


def test_a_node_that_upgrades_early_is_judged_in_full() -> None:
    p = retained()
    p.floor(5, "b")
    p.upgrade("a")
    p.floor(4, "a")
    p.upgrade("b")
    assert by_new_and_old(p) == (["trimmed"], [])


def test_after_a_lifted_retention_the_new_build_drops_nothing_more() -> None:
    p = retained(lifted=True)
    p.floor(3)
    p.upgrade("a")
    p.floor(4)
    assert by_new_and_old(p) == (["saved-is-kept"], [])


def test_where_the_old_build_named_two_floors_the_new_one_must_name_the_higher() -> None:
    p = retained(lifted=True)
    p.floor(3)
    p.floor(4, "b")
    p.upgrade("a", "b")
    p.floor(4)
    assert by_new_and_old(p) == ([], ["saved-is-kept"])
    p.floor(5)
    assert by_new_and_old(p) == (["saved-is-kept"], ["saved-is-kept"])


def test_any_other_fault_of_the_old_build_fails_the_run() -> None:
    p = Paper()
    p.tell(p.sign(ALICE), "saved", 7)
    p.floor(3)
    p.upgrade("a")
    assert by_new_and_old(p) == (["saved-is-kept", "saved-is-kept"], [])
