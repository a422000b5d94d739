"""Checks the checker: plants each fault in a sound record of this very run, and expects its own check to fire."""

from collections.abc import Callable
from dataclasses import replace

from judge import Judge, meaning
from record import Asked, Attempt, History, Outage, Read, Weather
from rights import NEVER
from wire import Action, Entry, Invitation, Write, h, settings

DATA = Action("data")
Plant = Callable[[History, Judge, Weather], object]


class NoRoom(Exception):
    """This namespace lacks what the fault needs."""


def data_acks(history: History) -> list[Attempt]:
    acks = [a for a in history.attempts if a.seq and a.write.action.kind == "data" and a.write.hash]
    if len({a.seq for a in acks}) < 2:
        raise NoRoom
    return acks


def long_read(history: History) -> Read:
    for at, read in enumerate(history.reads):
        if len(read.entries) > 2 and read.entries[1].payload_hash and read.via not in ("live", "fill"):
            history.reads[at] = replace(read, entries=list(read.entries))
            return history.reads[at]
    raise NoRoom


def fresh(history: History, signer: bytes | None = None) -> Write:
    write = replace(data_acks(history)[-1].write, after=None, after_nonce=None, length=0)
    write_id = write.id._replace(deadline=NEVER, tail=b"planted!")
    signers = (signer,) if signer else write.signers
    return replace(write, id=write_id, signers=signers, together=False, invitation=None, expect_seq=None, hash=h(0))


def append(history: History, judge: Judge, write: Write, acknowledged: bool = True) -> None:
    assert history.export
    seq, late = judge.size + 1, judge.weather.exported
    history.export.entries.append(Entry(seq, judge.least_time[-1], write))
    history.export.size, history.export.root = seq, b""
    if acknowledged:
        history.attempts.append(Attempt(write, "http", 0, late, late, "saved", seq, None, None))


def lost_ack(history: History, judge: Judge, _: Weather) -> None:
    history.attempts.append(data_acks(history)[-1]._replace(write=fresh(history), seq=judge.size + 1))


def swapped_pair(history: History, judge: Judge, _: Weather) -> None:
    acks = [a for a in data_acks(history) if a.seq in judge.exported]
    if len({a.seq for a in acks}) < 2:
        raise NoRoom
    a, b = min(x.seq or 0 for x in acks), max(x.seq or 0 for x in acks)
    history.attempts = [x._replace(seq={a: b, b: a}.get(x.seq or 0, x.seq)) for x in history.attempts]


def doubled_write(history: History, judge: Judge, _: Weather) -> None:
    append(history, judge, data_acks(history)[0].write, acknowledged=False)


def gap_at_a_reader(history: History, *_: object) -> None:
    del long_read(history).entries[1]


def gap_in_the_log(history: History, judge: Judge, _: Weather) -> None:
    assert history.export
    if history.export.first >= judge.size:
        raise NoRoom
    del history.export.entries[-2]


def changed_byte(history: History, *_: object) -> None:
    entries = long_read(history).entries
    entries[1] = entries[1]._replace(payload_hash=h(3, b"one byte off"))


def entry_after_a_revocation(history: History, judge: Judge, _: Weather) -> None:
    if not judge.policy.revoked_at:
        raise NoRoom
    append(history, judge, fresh(history, next(iter(judge.policy.revoked_at))))


def entry_after_a_cascade(history: History, judge: Judge, _: Weather) -> None:
    policy, size = judge.policy, judge.size
    is_over = policy.get("delete", size) or policy.closed(size, NEVER - 1)
    for grant in policy.grants:
        unrevoked = grant.fell_at != NEVER and not policy.revoked(grant.key, size)
        if unrevoked and not policy.may_write(grant.key, size) and not is_over:
            return append(history, judge, fresh(history, grant.key))
    raise NoRoom


def view_goes_backward(history: History, judge: Judge, weather: Weather) -> None:
    history.reads.append(Read("head", 0, None, 1, weather.exported, weather.exported, size=judge.size - 1))


def ack_without_a_majority(history: History, judge: Judge, weather: Weather) -> None:
    ack = min(judge.tries[meaning(data_acks(history)[0].write)], key=lambda a: (not a.seq, a.ended))
    weather.outages.append(Outage(judge.first_sent[(ack.seq or 1) - 1] - 0.001, ack.ended + 0.001, [], {"00/0": False}))


def refused_write_in_the_log(history: History, judge: Judge, _: Weather) -> None:
    for attempt in history.attempts:
        if attempt.outcome == "refused" and attempt.write.hash and meaning(attempt.write) not in judge.seq_of:
            return append(history, judge, attempt.write, acknowledged=False)
    raise NoRoom


def stranger_reads(history: History, judge: Judge, _: Weather) -> None:
    if any(public for _, public in judge.policy.settings["set_public"]):
        raise NoRoom
    long_read(history).key = h(0)


def dropped_without_leave(history: History, judge: Judge, weather: Weather) -> None:
    if judge.policy.settings["set_retention"] or judge.policy.get("delete", judge.size):
        raise NoRoom
    floor = (judge.policy.get("floor", judge.size) or 1) + 1
    history.reads.append(Read("range", 0, None, 1, weather.exported, weather.exported, error="trimmed", floor=floor))


def invented_entry(history: History, judge: Judge, _: Weather) -> None:
    append(history, judge, fresh(history), acknowledged=False)


def stalled_follow(history: History, judge: Judge, weather: Weather) -> None:
    late, owner = weather.exported, judge.policy.owners(judge.size).keys[0]
    if judge.policy.get("delete", judge.size):
        raise NoRoom
    history.reads.append(Read("live", 0, owner, 1, late, late + 9, heads=[(1, b"", late)]))
    weather.calms = [(late + 1, late + 8)]


def floor_goes_back(history: History, judge: Judge, _: Weather) -> None:
    read = long_read(history)
    history.reads.append(Read("range", 0, None, 1, 0, read.began - 0.001, error="trimmed", floor=read.entries[1].seq))


def wrong_fate(history: History, judge: Judge, weather: Weather) -> None:
    history.asked = [Asked("fate", data_acks(history)[0].write, None, None, weather.exported, weather.exported, 3, {})]


def wrong_may_write(history: History, judge: Judge, weather: Weather) -> None:
    history.asked = [Asked("may-write", None, h(0), 2, weather.exported, weather.exported, 0, {})]


def other_policy_hash(history: History, judge: Judge, weather: Weather) -> None:
    history.reads.append(
        Read("head", 0, None, 1, weather.exported, weather.exported, size=judge.size, policy_hash=h(0))
    )


def entry_after_a_token(history: History, judge: Judge, weather: Weather) -> None:
    if any(public for _, public in judge.policy.settings["set_public"]):
        raise NoRoom
    long_read(history).expires, weather.token_slack_ms = 1, 0


def early_stamps(history: History, judge: Judge, weather: Weather) -> None:
    weather.epoch_ms += 60_000


def owners_write(history: History, judge: Judge, action: Action = DATA, **terms: object) -> Write:
    """By the owners of a namespace that is still open."""
    if judge.policy.get("delete", judge.size) or judge.policy.closed(judge.size, NEVER - 1):
        raise NoRoom
    write, tail = fresh(history), b"planted %8d" % len(history.attempts)
    signers = judge.policy.owners(judge.size).keys
    return replace(
        write, id=write.id._replace(named=True, tail=tail), action=action, signers=signers, together=True, **terms
    )


def add(history: History, judge: Judge, write: Write, term: bytes | None = None) -> None:
    history.export.size += 1
    seq, late = history.export.size, judge.weather.exported + history.export.size / 10**6
    history.export.entries.append(Entry(seq, now(judge), write))
    history.attempts.append(Attempt(write, "socket", 0, late, late, "saved", seq, None, None, term))


def now(judge: Judge) -> int:
    return int(judge.weather.epoch_ms + judge.weather.exported * 1000)


def change(history: History, judge: Judge, **fields: object) -> None:
    add(history, judge, owners_write(history, judge, settings(**fields)))


def answer(history: History, judge: Judge, outcome: str, reason: str) -> None:
    late = judge.weather.exported + 0.1
    history.attempts.append(Attempt(owners_write(history, judge), "http", 0, late, late, outcome, None, reason, None))


def told(history: History, **fields: object) -> None:
    for at, read in enumerate(history.reads):
        if (
            read.summary
            and not read.summary["closed"]
            and not read.summary["extend_ms"]
            and not read.summary["closes_at"]
        ):
            history.reads[at] = replace(read, summary=read.summary | fields)
            return
    raise NoRoom


def bid_after_close_by(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, close_at=1, extend_ms=10**9, close_by=now(judge))
    add(history, judge, owners_write(history, judge))


def bid_after_the_extension(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, close_at=1, extend_ms=1)
    add(history, judge, owners_write(history, judge))


def closed_within_the_extension(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, close_at=now(judge) + 1, extend_ms=60_000)
    add(history, judge, owners_write(history, judge))
    answer(history, judge, "refused", "closed")


def closed_despite_a_late_extension(history: History, judge: Judge, _: Weather) -> None:
    if judge.policy.settings["extend_ms"]:
        raise NoRoom
    change(history, judge, close_at=1, extend_ms=10**9)
    answer(history, judge, "refused", "closed")


def close_put_off_for_nothing(history: History, judge: Judge, _: Weather) -> None:
    late, write = judge.weather.exported + 0.1, owners_write(history, judge, settings(close_at=1, extend_ms=1))
    history.attempts.append(
        Attempt(write, "http", 0, late, late, "not_yet", None, "closes_early", None, close_at=2**50)
    )


def large_payload(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, max_payload=10)
    add(history, judge, owners_write(history, judge, length=11))


def past_a_rate(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, writes_per_key=(2, 60_000))
    for _ in range(4):
        add(history, judge, owners_write(history, judge), b"term")


def past_a_rate_under_new_leaders(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, writes_per_key=(2, 60_000))
    for term in (b"1", b"2", b"3"):
        add(history, judge, owners_write(history, judge), term)


def small_called_large(history: History, judge: Judge, _: Weather) -> None:
    answer(history, judge, "not_yet", "over_size")


def soft_lot(history: History, judge: Judge) -> bytes:
    change(history, judge, close_at=1, extend_ms=10**9)
    add(history, judge, owners_write(history, judge))
    return judge.policy.owners(judge.size).keys[0]


def doubt_though_data_follows(history: History, judge: Judge, weather: Weather) -> None:
    key, late = soft_lot(history, judge), weather.exported + 9
    history.asked = [Asked("may-write", None, key, history.export.size, late, late, 5, {"reason": "maybe_closed"})]


def doubt_after_a_hard_close(history: History, judge: Judge, weather: Weather) -> None:
    key, late = soft_lot(history, judge), weather.exported + 9
    add(history, judge, owners_write(history, judge, Action("close")))
    history.asked = [Asked("may-write", None, key, None, late, late, 5, {"reason": "maybe_closed"})]


def not_yet_after_close_by(history: History, judge: Judge, weather: Weather) -> None:
    soft_lot(history, judge), change(history, judge, close_by=1)
    history.asked = [
        Asked("may-write", None, h(0), None, weather.exported + 9, weather.exported + 9, 5, {"reason": "not_writer"})
    ]


def slowed_within_a_rate(history: History, judge: Judge, _: Weather) -> None:
    change(history, judge, writes_per_key=(1000, 1000), bytes_per_key=None)
    answer(history, judge, "not_yet", "over_rate")


def after_another_signing(history: History, judge: Judge, _: Weather) -> None:
    add(history, judge, first := owners_write(history, judge, nonce=1))
    add(history, judge, owners_write(history, judge, after=first.id, after_nonce=2))


def another_apps_invitation(history: History, judge: Judge, _: Weather) -> None:
    add(history, judge, owners_write(history, judge, Action("grant", (2, (h(1),)))))
    add(
        history,
        judge,
        replace(
            fresh(history, h(2)),
            id=owners_write(history, judge).id,
            invitation=Invitation(h(1), False, 2**49 - 1, b"", h(3)),
        ),
    )


def large_after_a_fallen_grant(history: History, judge: Judge, _: Weather) -> None:
    if (
        judge.policy.settings["max_payload"]
        or judge.policy.settings["bytes_per_key"]
        or judge.policy.get("set_open", judge.size)
    ):
        raise NoRoom
    by = lambda key, **terms: add(
        history, judge, replace(fresh(history, key), id=owners_write(history, judge).id, **terms)
    )  # noqa: E731
    add(history, judge, owners_write(history, judge, Action("grant", (2, (h(1),)))))
    by(h(2), invitation=Invitation(h(1), False, 2**49 - 1, b""))
    by(h(1), action=Action("grant", (1, (h(2),))))
    add(history, judge, owners_write(history, judge, Action("revoke", ((h(1),), history.export.size - 1))))
    by(h(2), length=65_537)


def wrong_setting(history: History, *_: object) -> None:
    told(history, max_payload=7)


def open_called_closed(history: History, *_: object) -> None:
    told(history, closed=True)


def aged_entry(history: History, judge: Judge, weather: Weather) -> None:
    change(history, judge, max_age_ms=1)
    read, late, weather.token_slack_ms = long_read(history), weather.exported + 9, 0
    read.began, read.ended, read.entries = late, late, [seen._replace(arrived=late) for seen in read.entries]


def stranger_fills(history: History, judge: Judge, weather: Weather) -> None:
    stranger_reads(history, judge, weather)
    long_read(history).via = "fill"


def fill_below_a_trim(history: History, judge: Judge, weather: Weather) -> None:
    add(history, judge, owners_write(history, judge, Action("trim", (judge.size,))))
    read = long_read(history)
    read.via, read.began, read.ended = "fill", weather.exported + 1, weather.exported + 1


def served_during_a_cold_start(history: History, judge: Judge, weather: Weather) -> None:
    history.reads.append(Read("head", 0, None, 1, weather.exported + 2, weather.exported + 2, size=judge.size))
    weather.outages.append(Outage(weather.exported + 1, weather.exported + 3, [], {"00/0": False}, check="cold-start"))


PLANTS: dict[Plant, str] = {
    lost_ack: "saved-is-kept",
    swapped_pair: "saved-is-kept",
    doubled_write: "exactly-once",
    gap_at_a_reader: "gap-free",
    gap_in_the_log: "gap-free",
    changed_byte: "same-for-all",
    entry_after_a_revocation: "revoked",
    entry_after_a_cascade: "authorised",
    view_goes_backward: "never-backward",
    ack_without_a_majority: "needs-majority",
    refused_write_in_the_log: "refused-for-ever",
    stranger_reads: "private",
    dropped_without_leave: "saved-is-kept",
    invented_entry: "nothing-invented",
    stalled_follow: "follow-stalls",
    floor_goes_back: "floor-goes-back",
    wrong_fate: "fate",
    wrong_may_write: "may-write",
    other_policy_hash: "same-for-all",
    entry_after_a_token: "token-expired",
    early_stamps: "stamp-early",
    bid_after_close_by: "after-the-close",
    bid_after_the_extension: "after-the-close",
    closed_within_the_extension: "true-reasons",
    closed_despite_a_late_extension: "late-extension",
    close_put_off_for_nothing: "closes-early",
    large_payload: "over-size",
    past_a_rate: "over-rate",
    past_a_rate_under_new_leaders: "over-rate-any-leader",
    small_called_large: "true-reasons",
    large_after_a_fallen_grant: "over-size",
    doubt_though_data_follows: "may-write",
    doubt_after_a_hard_close: "may-write",
    not_yet_after_close_by: "may-write",
    slowed_within_a_rate: "within-rate",
    after_another_signing: "in-order",
    another_apps_invitation: "authorised",
    wrong_setting: "settings",
    open_called_closed: "closing",
    aged_entry: "aged",
    stranger_fills: "fill-private",
    fill_below_a_trim: "fill-trimmed",
    served_during_a_cold_start: "cold-start",
}


def try_all(sound: list[History], weather: Weather) -> dict[str, bool]:
    """Whether each fault was caught, in the first namespace with room for it."""
    caught: dict[str, bool] = {}
    for history in sound:
        assert history.export
        judge = Judge(history, weather).run()
        for plant, check in PLANTS.items():
            if plant.__name__ in caught:
                continue
            export = replace(history.export, entries=list(history.export.entries))
            copy = History(history.ns, list(history.attempts), list(history.reads), export)
            stormy = replace(weather, outages=list(weather.outages))
            try:
                plant(copy, judge, stormy)
            except NoRoom:
                continue
            caught[plant.__name__] = any(name == check for name, _ in Judge(copy, stormy).run().violations)
        if len(caught) == len(PLANTS):
            break
    return caught
