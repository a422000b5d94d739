"""Judges one namespace's record. Trimmed entries are rebuilt from acknowledgements, so every number is known."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime
from hashlib import sha256
from itertools import accumulate
from math import inf

import ed25519
import wire
from record import Asked, Attempt, History, Outage, Read, Weather
from rights import NEVER, Policy, signed_by
from wire import WRITE_LABEL, Identity, Write, covers, h, u64

CLOCK_SLACK_MS = 1000
ENOUGH_TRIES = 5
RATES = ("writes_per_key", "bytes_per_key")
RIGHTS_REASONS = {
    "not_writer",
    "not_entitled",
    "no_namespace",
    "seq_ahead",
    "predecessor_missing",
    "frozen",
    "over_size",
}
ROWS = ("duplicate", "conflict", "deleted", "exists", "revoked", "issuer_revoked", "names_revoked_key", "closed",
        "invitation_expired", "seq_passed", "expired", "predecessor_lost", "no_namespace", "not_writer", "not_entitled",
        "deadline_too_far", "predecessor_missing", "seq_ahead")  # fmt: skip
OWN_NAMES = {
    "revoked": "revoked",
    "closed": "after-the-close",
    "over_size": "over-size",
    "predecessor_missing": "in-order",
}
Meaning = tuple[Identity, bytes]


def meaning(write: Write) -> Meaning:
    """Writes with one meaning are the same write, whatever their deadlines and owners' signatures."""
    return write.identity(), write.content


def is_old(invitation: wire.Invitation | None) -> bool:
    return invitation is not None and invitation.expires < wire.V1


class Judge:
    def __init__(self, history: History, weather: Weather) -> None:
        self.history, self.weather = history, weather
        self.violations: list[tuple[str, str]] = list(history.problems)
        self.counts: Counter[str] = Counter()
        self.policy = Policy()
        self.tries: dict[Meaning, list[Attempt]] = defaultdict(list)
        self.seq_of: dict[Meaning, int] = {}
        self.log: dict[int, Write] = {}
        self.times: dict[int, int] = {}
        self.least_time = [0]
        self.prefix = ""  # Fills are held to the same checks as other reads, under names of their own.
        for attempt in history.attempts:
            self.tries[meaning(attempt.write)].append(attempt)

    def fail(self, check: str, what: str) -> None:
        self.violations.append((self.prefix + check, f"ns {self.history.ns.hex()[:12]}: {what}"))

    def run(self) -> "Judge":
        if (export := self.history.export) is None:
            if self.history.attempts[-1].outcome != "refused" or any(a.seq for a in self.history.attempts):
                self.fail("progress", "its final log could not be read")
            return self
        self.size = export.size
        self.check_export()
        self.check_acks()
        if missing := [seq for seq in range(1, self.size + 1) if seq not in self.log]:
            self.fail("gap-free", f"no write accounts for {missing[:5]} of {self.size}")
            return self
        self.index_knowledge()
        self.learn_times()
        self.replay()
        self.check_rates()
        self.check_order()
        self.check_roots()
        for attempt in self.history.attempts:
            self.check_answer(attempt)
        for read in self.history.reads:
            self.prefix = "fill-" * (read.via == "fill")
            self.check_read(read)
        self.prefix = ""
        self.check_floors()
        self.check_floors_stay()
        self.check_stamps()
        self.check_policy_hashes()
        for asked in self.history.asked:
            self.check_asked(asked)
        for calm in self.weather.calms:
            self.check_calm(*calm)
        for outage in self.weather.outages:
            self.check_outage(outage)
        self.counts.update(namespaces=1, entries=self.size, attempts=len(self.history.attempts))
        return self

    def place(self, write: Write, seq: int, source: object) -> None:
        if (other := self.seq_of.setdefault(meaning(write), seq)) != seq:
            self.fail("exactly-once", f"{source} is at both {other} and {seq}")
        if seq > self.size:
            self.fail("saved-is-kept", f"{source} is past the final size {self.size}")
        elif meaning(there := self.log.setdefault(seq, write)) != meaning(write):
            self.fail("saved-is-kept", f"{source}, but entry {seq} is {there}")

    def check_export(self) -> None:
        export = self.history.export
        assert export
        if [e.seq for e in export.entries if e.seq >= export.first] != list(range(export.first, export.size + 1)):
            self.fail("gap-free", "the final log has a gap or a repeat")
        self.exported = {entry.seq for entry in export.entries}
        self.times.update((seq, time) for seq, time, _ in export.redemptions.values())
        for seq, time, write in export.entries:
            self.place(write, seq, write)
            self.times[seq] = time
            sent = {attempt.write.hash for attempt in self.tries.get(meaning(write), ())}
            if write.hash in sent:
                continue
            shares = zip(write.signers, write.signatures, strict=True)
            if None not in sent or not all(ed25519.verify(k, WRITE_LABEL + write.digest, s) for k, s in shares):
                self.fail("nothing-invented", f"nobody sent entry {seq}: {write}")

    def check_acks(self) -> None:
        for attempts in self.tries.values():
            acks = [attempt for attempt in attempts if attempt.outcome == "saved"]
            for ack in acks:
                assert ack.seq is not None
                action = ack.write.action
                if (
                    action.kind == "create"
                    and signed_by(action.args[2], ack.write.signers)
                    and ack.seq == 1
                    and 1 in self.log
                ):
                    self.counts["creations repeated"] += meaning(ack.write) != meaning(self.log[1])
                else:
                    self.place(ack.write, ack.seq, ack)
            self.counts["acks"] += len(acks)
            self.counts["acks of a repeat"] += max(len(acks) - 1, 0)
            if not acks and all(attempt.outcome == "unknown" for attempt in attempts):
                self.fail("progress", f"no verdict ever came for {attempts[-1]}")

    def learn_times(self) -> None:
        for read in self.history.reads:
            for seen in read.entries:
                self.times.setdefault(seen.seq, seen.time)
        for seq in range(1, self.size + 1):
            time = self.times.get(seq, self.least_time[-1])
            if time < self.least_time[-1]:
                self.fail("time", f"entry {seq} is stamped {time}, after {self.least_time[-1]}")
            self.least_time.append(max(time, self.least_time[-1]))
        self.most_time = [NEVER - 2**32] * (self.size + 2)
        for seq in range(self.size, 0, -1):
            seen = bisect_left(self.told, seq)
            by_clock = self.latest_clock(self.told_at[seen - 1]) if seen < len(self.told) else NEVER
            self.most_time[seq] = self.times.get(seq) or min(self.most_time[seq + 1], by_clock)
        self.policy.stamp = lambda seq: (
            self.times.get(seq) or max(self.least_time[seq], self.earliest_clock(self.first_sent[seq - 1])),
            self.most_time[seq],
        )

    def replay(self) -> None:
        followed = {w.identity(w.after): w.after_nonce for w in self.log.values() if w.after_nonce is not None}
        for seq in range(1, self.size + 1):
            write, attempts = self.log[seq], self.tries.get(meaning(self.log[seq]), [])
            refused = {a.write.hash: a for a in attempts if a.outcome == "refused" and a.write.hash}
            forms = [write] if seq in self.exported else [a.write for a in attempts]
            if all(form.hash in refused for form in forms):
                self.fail("refused-for-ever", f"entry {seq} was refused: {next(iter(refused.values()))}")
            if seq not in self.exported and (write.action.kind != "data" or is_old(write.invitation)):
                self.fail("policy-outlasts-trims", f"the export lacks policy entry {seq}: {write}")
            if found := min((self.policy.objections(f, seq - 1, self.least_time[seq], True) for f in forms), key=len):
                named = [check for reason, check in OWN_NAMES.items() if reason in found]
                self.fail(named[0] if named else "authorised", f"entry {seq}, {write}, despite {found}")
            nonces = {form.nonce for form in forms}
            self.policy.nonces.setdefault(write.identity(), nonces & {followed.get(write.identity())} or nonces)
            self.policy.apply(write, seq)
            if write.invitation and not is_old(write.invitation) and seq < self.history.export.first:
                kept = self.history.export.redemptions.get(seq)
                if (kept and kept.write.hash) != (wire.redemption_hash(write) if seq in self.policy.records else None):
                    self.fail("policy-outlasts-trims", f"the export has {kept} as the redemption of {seq}: {write}")
            self.counts[f"saved {write.action.kind}"] += 1
            self.counts["saved by several owners"] += len(write.signers) > 1
            self.counts["saved by invitation"] += write.invitation is not None
            self.counts["saved after a named signing"] += write.after_nonce is not None
            self.counts["saved by an app's invitation"] += bool(write.invitation and write.invitation.app)
            self.counts["saved thanks to an extension"] += write.action.kind == "data" and self.least_time[seq] >= (
                self.policy.get("close_at", seq) or NEVER
            )
            self.counts["saved in order"] += write.after is not None
        fallen = [grant for grant in self.policy.grants if grant.fell_at != NEVER]
        self.counts["grants fallen"] += len(fallen)
        self.counts["grants fallen at a remove"] += sum(
            self.policy.fall_after.get(g.issuer or b"", NEVER) >= g.seq for g in fallen
        )
        self.count_races()

    def count_races(self) -> None:
        """A revocation was raced if its key had a write in flight with it."""
        by_key: dict[bytes, list[Attempt]] = defaultdict(list)
        for attempt in self.history.attempts:
            by_key[attempt.write.signers[0]].append(attempt)
        for key, seq in self.policy.revoked_at.items():
            if first := self.tries.get(meaning(self.log[seq]), [None])[0]:
                racers = [a for a in by_key[key] if a.began < first.ended and a.ended > first.began]
                self.counts["revocations raced"] += bool(racers)
                self.counts["revocations raced on both sides"] += {"saved", "refused"} <= {a.outcome for a in racers}

    def index_knowledge(self) -> None:
        told = [(a.ended, a.seq) for a in self.history.attempts if a.outcome == "saved" and a.seq]
        for read in self.history.reads:
            told += [(seen.arrived, seen.seq) for seen in read.entries] + [(read.granted or read.ended, read.size or 0)]
            told += [(arrived, size) for size, _, arrived in read.heads]
        told.sort()
        self.told_at = [when for when, _ in told]
        self.told = [0, *accumulate((seq for _, seq in told), max)]
        self.first_sent = [
            min((a.began for a in self.tries.get(meaning(self.log[seq]), ())), default=-inf)
            for seq in range(1, self.size + 1)
        ]
        self.all_sent = list(accumulate(self.first_sent, max))

    def at_least(self, when: float) -> int:
        """The largest number that any client had been told by then."""
        return self.told[bisect_left(self.told_at, when)]

    def at_most(self, when: float) -> int:
        """The largest size that the log can have had by then."""
        return bisect_right(self.all_sent, when)

    def states(self, low: int, high: int) -> Iterator[int]:
        changes = self.policy.changed_at
        yield from (low, *changes[bisect_right(changes, low) : bisect_right(changes, high)], max(low, high))

    def latest_clock(self, when: float) -> int:
        return int(self.weather.epoch_ms + when * 1000) + self.weather.clock_ahead_ms + CLOCK_SLACK_MS

    def earliest_clock(self, when: float) -> float:
        return self.weather.epoch_ms + when * 1000 - 2 * CLOCK_SLACK_MS

    def in_doubt(self, k: int, earliest: float, latest: float) -> bool:
        """Whether, at some time between the two, the policy entries around the last data leave a soft close at size k open."""
        policy, last = self.policy, self.policy.last_data(k)
        close_at, extension = policy.get("close_at", k), policy.get("extend_ms", k)
        if not (last and close_at and extension) or policy.get("close", k):
            return False
        before = next(seq for seq in range(last, 0, -1) if self.log[seq].action.kind != "data")
        bounds = self.least_time[before], self.most_time[last + 1] if last < k else NEVER
        least, most = (min(max(close_at, time + extension), policy.get("close_by", k) or NEVER) for time in bounds)
        return least < most and least <= latest and earliest < most

    def check_rates(self) -> None:
        """A key gets no more than its rate allows, and nobody turns away a key that is within it."""
        begun: dict[bytes, float] = {}
        admitted, charged = defaultdict(list), defaultdict(list)
        cost = lambda name, write: 1 if name == "writes_per_key" else write.length or 0  # noqa: E731
        for a in self.history.attempts:
            if a.term:
                begun[a.term] = min(a.ended, begun.get(a.term, inf))
            if a.write.action.kind == "data" and a.outcome in ("saved", "unknown"):
                charged[a.write.identity()[0]].append(a)
        for seq in self.policy.data:
            write, sent = self.log[seq], self.first_sent[seq - 1]
            ack = min((a for a in self.tries.get(meaning(write), ()) if a.seq), key=lambda a: a.ended, default=None)
            for name in RATES * bool(ack):
                if rate := self.policy.get(name, seq):
                    since = bisect_right(self.policy.settings[name], seq, key=lambda item: item[0])
                    for term in {None, ack.term if ack.term and begun[ack.term] < sent else None}:
                        admitted[write.identity()[0], term, name, rate, since].append(
                            (sent, ack.ended, cost(name, ack.write), seq)
                        )
        over: dict[bool, str] = {}
        for (_, term, name, (amount, per_ms), _), entries in admitted.items():
            self.counts["entries held against a rate" + " under one leader" * bool(term)] += len(entries)
            for at, (sent, _, _, first) in enumerate(entries):
                for used, (_, ended, _, last) in zip(accumulate(e[2] for e in entries[at : at + 40]), entries[at:]):
                    if used > amount * (1 + ((ended - sent) * 1000 + 5) / per_ms):
                        over.setdefault(
                            bool(term),
                            f"one key used {used} of {name} {amount}/{per_ms} ms in {sent:.3f}..{ended:.3f}, entries {first} to {last}",
                        )
        if over:
            self.fail("over-rate" if True in over else "over-rate-any-leader", over[True in over])
        for a in (a for a in self.history.attempts if a.reason == "over_rate" and a.write.hash):
            self.counts["not_yet over_rate"] += 1
            low, high = self.at_least(a.began), self.at_most(a.ended)
            if self.seq_of.get(meaning(a.write), NEVER) <= low:
                self.fail("exactly-once", f"{a}, though it was saved already")
            # A write with no answer may have been counted at any later time.
            others = sorted(
                ((b.ended if b.seq else inf, b.write) for b in charged[a.write.identity()[0]] if b.began < a.ended),
                key=lambda one: -one[0],
            )
            rates = {
                (name, rate)
                for name in RATES
                for k in self.states(low, high)
                if (rate := self.policy.limit(name, a.write, k))
            }
            if not any(
                used + cost(name, a.write) > amount * (1 + max((a.began - ended) * 1000 - 5, 0) / per_ms)
                for name, (amount, per_ms) in rates
                for used, (ended, _) in zip(accumulate(cost(name, write) for _, write in others), others)
            ):
                self.fail("within-rate", f"{a}, though it was within {rates}")

    def check_summary(self, read: Read, said: dict, k: int) -> None:
        """What `/policy` says of the settings and the close."""
        policy, times = (
            self.policy,
            {
                name: said[name] and round(datetime.fromisoformat(said[name]).timestamp() * 1000)
                for name in ("close_at", "close_by", "closes_at")
            },
        )
        said = said | times | {name: said[name] and (said[name]["amount"], said[name]["per_ms"]) for name in RATES}
        truth = {
            name: policy.get(name, k)
            for name in (
                "close_at",
                "close_by",
                "extend_ms",
                "max_age_ms",
                "max_bytes",
                "max_payload",
                "members",
                *RATES,
            )
        }
        truth |= {"public": bool(policy.get("set_public", k)), "open": bool(policy.get("set_open", k)), "own_committee": bool(policy.get("own_committee", k)),
                  "app": policy.app(k) and policy.app(k).hex(), "owners": [key.hex() for key in policy.owners(k).keys], "deleted_at": policy.get("delete", k)}  # fmt: skip
        self.counts["settings compared"] += len(truth)
        if wrong := {name: (said[name], value) for name, value in truth.items() if said[name] != value}:
            self.fail("settings", f"{read} and the rules differ: {wrong}")
        least, most, last = policy.closes_at(k, False), policy.closes_at(k, True), policy.last_data(k)
        for seq, _ in policy.settings["close"] + policy.settings["delete"]:
            if seq <= k:
                least, most = min(least, policy.stamp(seq)[0]), min(most, policy.stamp(seq)[1])
        may_doubt = (
            bool(policy.get("extend_ms", k) and policy.get("close_at", k)) and 0 < last < self.history.export.first
        )
        self.counts[f"policies that say closed is {said['closed']}"] += least != NEVER
        true = {
            True: (policy.get("delete", k) or policy.closed(k, self.latest_clock(read.ended)))
            and policy.last_data(self.size) <= k,
            False: not policy.closed(k, max(self.earliest_clock(read.began), self.least_time[min(k, self.size)]), True),
            None: may_doubt and self.in_doubt(k, self.earliest_clock(read.began), self.latest_clock(read.ended)),
        }[said["closed"]]
        if not true or not (
            least <= (said["closes_at"] or NEVER) <= most
            or ((may_doubt or policy.get("delete", k)) and not said["closes_at"])
        ):
            self.fail(
                "late-extension"
                if said["closes_at"] == said["close_at"] and policy.extension_is_late(k, least - 1)
                else "closing",
                f"{read} says closed {said['closed']} at {said['closes_at']}, and the rules give {least} to {most}, by entry {last}",
            )

    def check_order(self) -> None:
        for seq, sent in enumerate(self.first_sent, 1):
            if (known := self.at_least(sent)) >= seq:
                self.fail("real-time", f"entry {seq}, {self.log[seq]}, was first sent at {sent:.3f}, after {known}")

    def check_roots(self) -> None:
        export = self.history.export
        assert export
        wanted: dict[int, set[bytes]] = defaultdict(set)
        heads = [(size, root) for read in self.history.reads for size, root, _ in read.heads]
        for size, root in [(export.size, export.root)] + [(r.size, r.root) for r in self.history.reads] + heads:
            if size and root:
                wanted[size].add(root)
        frontier = list(export.left)
        for seq, time, write in export.entries:
            if seq >= export.first and write.hash:
                frontier.append(h(0, u64(seq), u64(time), write.hash))
                for _ in range((seq & -seq).bit_length() - 1):
                    frontier[-2:] = [h(1, *frontier[-2:])]
                if seq in wanted:
                    wanted[seq].add(root_of(frontier))
                    self.counts["roots recomputed"] += 1
        for size, roots in wanted.items():
            if len(roots) > 1:
                self.fail("same-for-all", f"{len(roots)} roots at size {size}")

    def check_answer(self, attempt: Attempt) -> None:
        write, seq = attempt.write, self.seq_of.get(meaning(attempt.write), NEVER)
        low, high = self.at_least(attempt.began), self.at_most(attempt.ended)
        self.counts[f"writes by {attempt.via}"] += 1
        if attempt.outcome == "saved" and write.id.named and seq < (self.policy.get("floor", low) or 0):
            self.counts["named IDs repeated below a trim"] += 1
        if attempt.outcome == "refused" and seq <= low:
            self.fail("exactly-once", f"{attempt}, though it was already entry {seq}")
        elif attempt.reason == "closes_early":
            self.counts["not_yet closes_early"] += 1
            if not any(self.policy.owes_close_at(write, k, attempt.close_at or 0) for k in range(low, high + 1)):
                self.fail("closes-early", f"{attempt} named {attempt.close_at}, which no data up to {high} explains")
        elif attempt.outcome == "refused" or (attempt.outcome == "not_yet" and attempt.reason in RIGHTS_REASONS):
            self.counts[f"{attempt.outcome} {attempt.reason}"] += 1
            reason, time = attempt.reason or "", self.latest_clock(attempt.ended)
            if reason == "over_size" and seq <= low and write.hash:
                return self.fail("exactly-once", f"{attempt}, though it was already entry {seq}")
            if reason == "closed" and self.policy.last_data(self.size) > high:
                return self.fail(
                    "after-the-close", f"{attempt}, and data was saved later, at {self.policy.last_data(self.size)}"
                )
            for k in self.states(low, high):
                found = self.policy.objections(write, k, time)
                if (
                    reason in found
                    and attempt.at in (None, found[reason])
                    and attempt.most in (None, self.policy.largest(write, k))
                ):
                    return self.check_row(attempt, low, high)
            if reason == "closed" and self.policy.extension_is_late(high, time):
                self.fail(
                    "late-extension",
                    f"{attempt}, though entry {self.policy.last_data(high)} keeps it open until {self.policy.closes_at(high, False)}",
                )
            elif attempt.outcome == "refused" or attempt.began > self.weather.healed:
                self.fail("true-reasons", f"{attempt} was untrue at every size from {low} to {high}")
            else:
                self.fail("stale-not-yet", f"{attempt} was untrue at every size from {low} to {high}")

    def check_row(self, attempt: Attempt, low: int, high: int) -> None:
        """No earlier row of crates/log/README.md held all the while, even by the earliest time."""
        if (write := attempt.write).hash is None or attempt.outcome != "refused":
            return
        earlier = set(ROWS[: ROWS.index(attempt.reason)]) - {"predecessor_lost", "deadline_too_far"}
        for k in self.states(low, high):
            found = set(self.policy.objections(write, k, self.least_time[min(low, self.size)], True))
            repeats = write.action.kind == "create" and k and signed_by(write.action.args[2], write.signers)
            earlier &= found | ({"exists"} if repeats else set())
        if earlier:
            self.fail("order-of-checks", f"{attempt}, though {earlier} held at every size from {low} to {high}")

    def check_asked(self, asked: Asked) -> None:
        what, write, key, at, began, ended, code, answer = asked
        low, high, policy = self.at_least(began), self.at_most(ended), self.policy
        self.counts[f"{what} exits {code}"] += 1
        if code not in (0, 3, 4, 5):
            self.fail("cli", f"{what} at {began:.3f} exited {code}: {answer}")
        if write:
            seq = policy.ids.get(write.identity(), (None,))[0]
            if (code == 0 and answer.get("seq") != seq) or (code == 3 and seq) or (code == 5 and seq and seq <= low):
                self.fail(
                    "fate", f"fate of {write} in {began:.3f}..{ended:.3f} exited {code}, {answer}, but it is at {seq}"
                )
        elif code in (0, 3, 5) and "err" not in answer:
            truths = set()
            for k in [at - 1] if at else self.states(low, high):
                over = policy.revoked(key, k) or policy.get("delete", k)
                for time, surely in ((self.least_time[min(k, self.size)], True), (self.latest_clock(ended), False)):
                    truths.add(3 if over or policy.closed(k, time, surely) else 0 if policy.may_write(key, k) else 5)
                # Policy entries alone need not show a soft close. Data at or after `at` shows that there was none.
                is_past = bool(at) and at <= min(low, self.size)
                earliest = min(self.earliest_clock(began), self.least_time[at] if at and at <= high else NEVER)
                doubt = self.in_doubt(k, earliest, self.most_time[at] if is_past else self.latest_clock(ended))
                if doubt and not over and not (is_past and policy.last_data(low) >= at):
                    if answer.get("reason") == "maybe_closed" or (
                        answer.get("reason") == "not_writer" and not policy.may_write(key, k)
                    ):
                        truths.add(5)
            if at in self.log and self.log[at].invitation and self.log[at].signers[0] == key:
                truths.add(0)
            if code not in truths:
                self.fail(
                    "late-extension"
                    if code == 3 and policy.extension_is_late(at - 1 if at else high, self.latest_clock(ended))
                    else "may-write",
                    f"{key.hex()[:8]} at {at} in {began:.3f}..{ended:.3f}, sizes {low} to {high}: {code}, {answer}, not {truths}",
                )

    def check_stamps(self) -> None:
        """An entry is stamped between its first sending and its first sight, by the true clock."""
        for seq, time in self.times.items():
            if seq > self.size:
                continue
            sent, seen = self.first_sent[seq - 1], bisect_left(self.told, seq)
            if (early := self.weather.epoch_ms + sent * 1000 - time) > 2 * CLOCK_SLACK_MS:
                return self.fail(
                    "stamp-early", f"entry {seq}, first sent at {sent:.3f}, is stamped {early:.0f} ms before that"
                )
            if seen < len(self.told) and (late := time - self.latest_clock(self.told_at[seen - 1])) > 0:
                return self.fail(
                    "stamp-late",
                    f"entry {seq}, seen at {self.told_at[seen - 1]:.3f}, is stamped over {late} ms after that",
                )

    def check_policy_hashes(self) -> None:
        export, sizes, hashes = self.history.export, [0], [bytes(32)]
        for seq, time, write in sorted([*export.entries, *export.redemptions.values()], key=lambda e: e.seq):
            whole = write.action.kind != "data" or is_old(write.invitation)
            if whole or (write.invitation and seq in self.policy.records):
                leaf = h(0, u64(seq), u64(time), write.hash if whole else wire.redemption_hash(write))
                sizes.append(seq), hashes.append(h(8, hashes[-1], leaf))
        for read in self.history.reads:
            if read.policy_hash and read.size:
                self.counts["policy hashes recomputed"] += 1
                if read.policy_hash != hashes[bisect_right(sizes, read.size) - 1]:
                    return self.fail("same-for-all", f"{read} has another policy hash")

    def check_calm(self, began: float, ended: float) -> None:
        """By the end of a calm, each follow has what was known at its start, or has been ended. Writes are answered."""
        known, policy = self.at_least(began), self.policy
        for read in self.history.reads:
            if read.via not in ("live", "stream") or not read.began < began < ended < read.ended:
                continue
            self.counts["follows judged in a calm"] += 1
            heard = [size for size, _, at in read.heads if at < ended] + [
                seen.seq for seen in read.entries if seen.arrived < ended
            ]
            if policy.get("delete", known) or not any(
                policy.may_read(read.key, k) for k in self.states(known, self.at_most(ended))
            ):
                self.fail(
                    "follow-not-ended", f"{read} had no right from {known} on, in the calm {began:.3f}..{ended:.3f}"
                )
            elif max(heard, default=0 if read.via == "live" else read.start - 1) < known:
                self.fail(
                    "follow-stalls",
                    f"{read} had {max(heard, default=0)} of {known} after the calm {began:.3f}..{ended:.3f}",
                )
        late = [a for a in self.history.attempts if ended - 3 < a.began and a.ended < ended and a.outcome == "unknown"]
        self.counts["note: no answer late in a calm"] += sum(
            a.reason != "busy" and a.ended - a.began > 1.5 for a in late
        )
        for attempt in self.history.attempts:
            if attempt.reason == "disk_full" and ended - 1 < attempt.began and attempt.ended < ended:
                return self.fail("room-is-not-used", f"{attempt} at the end of the calm {began:.3f}..{ended:.3f}")

    def check_outage(self, outage: Outage) -> None:
        began, ended, frozen, has_majority, sealed, check = outage
        covering = [committee for committee in has_majority if covers(committee, self.history.ns.hex())]
        if not covering or (alive := has_majority[max(covering, key=lambda c: int(c.split("/")[1]))]) is None:
            return
        during = [a for a in self.history.attempts if began < a.began and a.ended < ended]
        if alive and sealed:
            asked = [a for a in during if a.node in frozen and a.via == "http"]
            read = [r for r in self.history.reads if r.node in frozen and began < r.began and r.ended < ended]
            read = [r for r in read if r.via in ("head", "range", "stream")]
            self.counts["asked on a side without a majority"] += len(asked) + len(read)
            for answered in [a for a in asked if a.seq] + [r for r in read if r.size or r.entries]:
                self.fail("needs-majority", f"{answered} behind the cut {began:.3f}..{ended:.3f}")
        if alive:
            during = [a for a in during if a.node not in frozen]
            answered = sum(attempt.outcome != "unknown" for attempt in during)
            self.counts.update({"sent beside an outage": len(during), "answered beside an outage": answered})
            if len(during) >= ENOUGH_TRIES and not answered:
                self.fail("others-go-on", f"{len(during)} writes got no answer in {began:.3f}..{ended:.3f}")
            return
        self.counts["sent without a majority" if check == "needs-majority" else "sent during a cold start"] += sum(
            began < a.began < ended for a in self.history.attempts
        )
        for attempt in during:
            if attempt.seq and began < self.first_sent[min(attempt.seq, self.size) - 1]:
                self.fail(check, f"{attempt} in the outage {began:.3f}..{ended:.3f}")
        for read in self.history.reads:
            if read.via in ("head", "range", "page") and read.size and began < read.began and read.ended < ended:
                self.fail(check, f"{read} in the outage {began:.3f}..{ended:.3f}")

    def check_read(self, read: Read) -> None:
        policy, low, high = self.policy, self.at_least(read.began), self.at_most(read.ended)
        self.counts[f"reads by {read.via}"] += 1
        self.counts["entries read"] += len(read.entries)
        if read.size is not None and read.size < low and read.via != "fill":  # A fill's head may be an earlier one.
            self.fail("never-backward", f"{read}, after a client was told of {low}")
        if read.size is not None and read.size > high:
            self.fail("nothing-invented", f"{read}, when the size was at most {high}")
        if read.error == "no_namespace" and low:
            self.fail("never-backward", f"{read}, after a client was told of {low}")
        if read.via in ("range", "page", "fill") and not read.error and not read.entries and read.start <= low:
            self.fail("never-backward", f"{read}, though {low} existed")
        if read.error == "not_reader":
            self.counts["readers turned away"] += 1
            if all(policy.may_read(read.key, k) for k in self.states(low, high)):
                self.fail("true-reasons", f"{read}, though it could read at every size from {low} to {high}")
        if read.error in ("frozen", "diverged"):
            self.fail("true-reasons", f"{read}, though there was no recovery")
        if read.entries and all(
            ages := [policy.get("max_age_ms", k) for k in self.states(low, self.at_most(read.entries[0].arrived))]
        ):
            self.counts["reads held against an age"] += 1
            if (
                past := self.earliest_clock(read.began) - self.weather.token_slack_ms - read.entries[0].time - max(ages)
            ) > 0:
                self.fail("aged", f"{read}, whose first entry was over {past:.0f} ms past its age of {max(ages)} ms")
        if read.summary and read.size <= self.size:
            self.check_summary(read, read.summary, read.size)
        if read.error == "deleted" and not policy.get("delete", high):
            self.fail("true-reasons", f"{read}, though it was not deleted")
        if read.error == "broken_promise":
            self.fail("same-for-all", f"the product reports a broken promise: {read}")
        if read.entries and read.entries[0].seq < (policy.get("floor", low) or 0):
            self.fail("trimmed", f"{read}, below the floor {policy.get('floor', low)} known at size {low}")
        if read.roles is not None and read.size is not None:
            self.check_roles(read, read.roles, read.size)
        if read.root and read.size and not any(policy.may_read(read.key, k) for k in self.states(low, high)):
            self.fail("private", f"{read}, with no right at any size from {low} to {high}")
        self.check_entries(read, low)

    def check_entries(self, read: Read, low: int) -> None:
        allowed_at = -1
        for expected, seen in enumerate(read.entries, read.start):
            if read.key and read.expires and seen.time > read.expires + self.weather.token_slack_ms:
                if not any(
                    self.policy.may_read(None, k)
                    for k in self.states(max(low, seen.seq - 1), self.at_most(seen.arrived))
                ):
                    return self.fail(
                        "token-expired",
                        f"{read} got {seen.seq}, stamped {seen.time - read.expires} ms after its token expired",
                    )
            if seen.seq != expected and read.via != "live":
                return self.fail("gap-free", f"{read} got {seen.seq} in place of {expected}")
            if (write := self.log.get(seen.seq)) is None:
                return self.fail("saved-is-kept", f"{read} saw {seen.seq}, past the final size {self.size}")
            same = seen.kind == write.action.kind and seen.time == self.times[seen.seq]
            same &= seen.payload_hash in (None, write.content) and (write.together or seen.signer == write.signers[0])
            if not same:
                return self.fail("same-for-all", f"{read} saw {seen}, but the entry is {write}")
            if allowed_at < (since := max(low, seen.seq - 1)) and not any(
                self.policy.may_read(read.key, k) for k in (since,)
            ):
                states = self.states(since, self.at_most(seen.arrived))
                allowed_at = max((k for k in states if self.policy.may_read(read.key, k)), default=-1)
                if allowed_at < 0:
                    return self.fail("private", f"{read} got {seen.seq}, with no right at any size from {since}")

    def check_roles(self, read: Read, roles: dict[bytes, tuple[set[str], int | None]], size: int) -> None:
        for key, answer in roles.items():
            self.counts["roles compared"] += 1
            revoked_at = self.policy.revoked_at[key] if self.policy.revoked(key, size) else None
            if answer != (truth := (self.policy.role_names(key, size), revoked_at)):
                self.fail("authorised", f"{read} gives {key.hex()[:8]} {answer}, and the rules give {truth}")

    def check_floors(self) -> None:
        """Nothing may go that no trim, deletion or retention lets go."""
        export = self.history.export
        assert export
        floors = [(r.floor, r.ended, str(r)) for r in self.history.reads if r.floor]
        self.counts["entries dropped"] += export.first - 1
        self.bytes_to = [0, *accumulate(self.size_of(self.log[seq]) for seq in range(1, self.size + 1))]
        for floor, when, source in [*floors, (export.first, self.weather.exported, "the export")]:
            self.counts["floors checked"] += 1
            if floor > (most := self.highest_floor(when)):
                self.fail(
                    "saved-is-kept", f"{source} starts at {floor}, and the policy lets only those below {most} go"
                )

    def check_floors_stay(self) -> None:
        """Once a floor has been named, nothing below it is served. Once a retention is lifted, nothing more goes."""
        floors = sorted((read for read in self.history.reads if read.floor), key=lambda read: read.ended)
        ends, highest = [read.ended for read in floors], [0, *accumulate((read.floor for read in floors), max)]
        lifted, terms = (self.policy.settings["set_retention"] or [(NEVER, None)])[-1]
        kept_from, deleted = self.policy.get("floor", self.size) or 1, self.policy.get("delete", self.size)
        for read in self.history.reads:
            known, first = highest[bisect_left(ends, read.began)], read.entries[0].seq if read.entries else None
            if (first or read.floor or NEVER) < known:
                self.fail(
                    "fill-" * (read.via == "fill") + "floor-goes-back",
                    f"{read}, after a client was told of the floor {known}",
                )
            if first and terms == (None, None) and lifted <= self.at_least(read.began) and not deleted:
                self.counts["reads after a retention was lifted"] += 1
                if first >= kept_from and (gone := max(highest[-1], self.history.export.first)) > first:
                    self.fail(
                        "fill-" * (read.via == "fill") + "gone-after-lifting",
                        f"{read}, after the lifting at {lifted}, and later the floor was {gone}",
                    )

    def size_of(self, write: Write) -> int:
        """As it was sent: an export holds only the hash of a trimmed guest's payload."""
        return max((attempt.write.size for attempt in self.tries.get(meaning(write), ())), default=write.size)

    def highest_floor(self, when: float) -> int:
        high = self.at_most(when)
        most = (self.policy.get("floor", high) or 1) + bool(self.policy.get("delete", high))
        terms = [item for item in self.policy.settings["set_retention"] if item[0] <= high]
        for (_, (max_age, max_bytes)), (lifted, _) in zip(terms, [*terms[1:], (NEVER, None)], strict=False):
            end = min(lifted, high)
            if max_bytes is not None:
                most = max(most, bisect_left(self.bytes_to, self.bytes_to[end] - max_bytes) + 1)
            if max_age is not None:
                until = min(self.times.get(lifted, NEVER), self.latest_clock(when))
                most = max(most, bisect_right(self.least_time, until - max_age, hi=end + 1))
        return most


def root_of(frontier: list[bytes]) -> bytes:
    root = frontier[-1] if frontier else sha256().digest()
    for left in reversed(frontier[:-1]):
        root = h(1, left, root)
    return root
