"""Judges everything that was recorded about one namespace against its final log."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from math import inf

from ..proofs import Entry, Tree
from ..record import LATEST, Attempt, Floor, Head, Logged, Seen, Ticketed, Trouble, Worked, glimpse_of
from ..wire import Cursor, FirstPolicy, Write, holds, invitation_digest, payload_hash, read_write
from .parallel import map_all
from .rights import Policy

Identity = tuple[str, str]
CLOCK_SLACK_MS = 250
"""How far a leader's clock may be ahead of a gateway's."""
CLOCK_STEP_MS = 1000
"""A node believes a step of its clock up to this at once."""


@dataclass
class History:
    attempts: list[Attempt] = field(default_factory=list)
    seen: list[Seen] = field(default_factory=list)
    heads: list[Head] = field(default_factory=list)
    floors: list[Floor] = field(default_factory=list)
    logged: list[Logged] = field(default_factory=list)
    tickets: list[Ticketed] = field(default_factory=list)
    worked: list[Worked] = field(default_factory=list)


def identity(write: Write) -> Identity:
    return write.signer.hex(), write.id.identity()


def signed_soundly(raw: bytes) -> bool:
    write = read_write(Cursor(raw))
    if invitation := write.invitation:
        target, is_app = invitation.app or write.ns, invitation.app is not None
        signed = invitation_digest(target, write.signer, invitation.may_read, invitation.expires, is_app)
        if not holds(invitation.issuer, b"invit", signed, invitation.signature):
            return False
    shares = zip(write.keys, write.signatures, strict=True)
    return all(holds(key, b"write", write.digest, signature) for key, signature in shares)


class Namespace:
    def __init__(self, network: str, ns: str, history: History, clock_ms: float = inf) -> None:
        self.network, self.ns, self.history, self.clock_ms = network, ns, history, clock_ms
        self.log = [
            Entry(seq, one.time, part)
            for one in sorted(history.logged)
            for seq, part in enumerate(read_write(Cursor(bytes.fromhex(one.write))).parts()[: one.entries], one.seq)
        ]
        self.policy = Policy()
        self._spells: dict[bytes, list[tuple[float, float]]] = {}
        self.seq_of: dict[Identity, int] = {}
        self._seq_in_batch: dict[tuple[Identity, str], int] = {}
        """By the batch's identity and the payload's hash."""
        self.tries: dict[Identity, list[Attempt]] = defaultdict(list)
        for attempt in history.attempts:
            self.tries[attempt.signer, attempt.id].append(attempt)
        known = [(a.done, a.seq) for a in history.attempts if a.outcome == "saved" and a.seq]
        known += [(s.done, s.entries[-1][0]) for s in history.seen if s.entries]
        known = sorted(known + [(h.done, h.size) for h in history.heads])
        self._times = [time for time, _ in known]
        self._sizes = [0, *accumulate((size for _, size in known), max)]

    def size_before(self, time: float) -> int:
        """The highest number that any client had been told of by then."""
        return self._sizes[bisect_left(self._times, time)]

    def wall_ms(self, time: float) -> float:
        """Infinite if the nodes' clocks are not the record's."""
        return self.clock_ms + time * 1000

    def entry(self, seq: int | None) -> Entry | None:
        return self.log[seq - 1] if seq and 1 <= seq <= len(self.log) else None

    def cuts_batch(self, seq: int) -> bool:
        """Whether this entry and the one before it are of one batch."""
        return bool((entry := self.entry(seq)) and entry.write.part)

    def landed_at(self, attempt: Attempt) -> int | None:
        """The number of its write, or of its payload in the batch that an ordered writer gathered it into."""
        entry = self.entry(self.seq_of.get((attempt.signer, attempt.id)))
        if entry and attempt.content in ("", entry.write.content.hex()):
            return entry.seq
        return self._seq_in_batch.get(((attempt.signer, attempt.id), attempt.content)) if attempt.pipeline else None

    def judge(self) -> Iterator[Trouble]:
        for check in (
            self._log,
            self._batches,
            self._origins,
            self._outcomes,
            self._pipelines,
            self._reads,
            self._rights,
            self._heads,
        ):
            for promise, what in check():
                yield Trouble(promise, f"{self.ns[:12]}: {what}")

    def _log(self) -> Iterator[tuple[str, str]]:
        time, raws = 0, list(dict.fromkeys(entry.write.raw for entry in self.log))
        is_signed = dict(zip(raws, map_all(signed_soundly, raws), strict=True))
        for place, entry in enumerate(self.log, 1):
            write, name = entry.write, f"entry {entry.seq}"
            if entry.seq != place:
                yield "gap-free", f"the final log has {name} in place {place}"
            network = write.action.network.hex() if isinstance(write.action, FirstPolicy) else self.network
            if (write.ns.hex(), network) != (self.ns, self.network) or not is_signed[write.raw]:
                yield "authorised", f"{name} is not signed for this namespace and network"
            if revoked := [self.policy.revoked_at[key] for key in write.keys if key in self.policy.revoked_at]:
                yield "revoked", f"{name} carries a key revoked at {revoked[0]}"
            elif withdrawn := self.policy.undoes(write):
                yield "withdrawn", f"{name} gives back what entry {withdrawn} withdrew, and did not know of that"
            elif objection := self.policy.objection(entry):
                yield "authorised", f"{name} is {objection}"
            if write.expect_seq not in (None, entry.seq - write.part):
                yield "expect-seq", f"{name} asked for number {write.expect_seq}"
            if write.after and (write.signer.hex(), write.after.identity()) not in self.seq_of:
                yield "in-order", f"{name} came before the write that it names as its predecessor"
            if not time <= entry.time <= write.id.deadline:
                yield "time", f"{name}'s time stamp goes back, or is past its deadline"
            if (first := self.seq_of.setdefault(identity(write), entry.seq)) != entry.seq and not write.part:
                yield "exactly-once", f"{name} has the signer and ID of entry {first}"
            if write.batch and isinstance(write.action, bytes):
                self._seq_in_batch[identity(write), payload_hash(write.action).hex()] = entry.seq
            time = entry.time
            self.policy.apply(entry)

    def _batches(self) -> Iterator[tuple[str, str]]:
        """A batch's entries are all there, in a row and with one time stamp, and no head falls among them."""
        due: tuple[bytes, int, int] | None = None
        for entry in self.log:
            write = entry.write
            if due != ((write.hash, write.part, entry.time) if write.part else None):
                yield "whole-batches", f"a batch is split at entry {entry.seq}"
            due = (
                (write.hash, write.part + 1, entry.time) if write.batch and write.part + 1 < write.batch.count else None
            )
        if due:
            yield "whole-batches", "the final log ends inside a batch"
        for head in self.history.heads:
            if self.cuts_batch(head.size + 1):
                yield "whole-batches", f"a head is inside a batch: {head}"

    def _origins(self) -> Iterator[tuple[str, str]]:
        """Each entry was sent by somebody who was not told `refused`, and is after all that was known then."""
        tries_at: dict[int | None, list[Attempt]] = defaultdict(list)
        for attempt in self.history.attempts:
            tries_at[self.landed_at(attempt)].append(attempt)
        for entry in self.log:
            write, first = entry.write, self.seq_of[identity(entry.write)]
            content, whole = write.content.hex(), write.hash.hex()
            tries = [a for a in tries_at.get(entry.seq, ()) if a.content != content] if write.batch else []
            of_write = tries_at.get(first, []) if write.batch else self.tries.get(identity(write), [])
            tries += (a for a in of_write if a.content in ("", content) and a.hash in ("", whole))
            # A batch that lacks its first payloads has the whole one's hash, and is refused for its form alone.
            tries = [a for a in tries if not (write.batch and a.forged)]
            refused = [a for a in tries if a.outcome == "refused"]
            if not tries:
                yield "nothing-invented", f"nobody sent entry {entry.seq}"
            elif any(a.hash for a in refused) or len(refused) == len(tries):
                yield "refused-for-ever", f"entry {entry.seq} was refused: {refused[0]}"
            elif entry.seq <= (known := self.size_before(min(a.sent for a in tries))):
                yield "real-time", f"entry {entry.seq} was first sent after {known} was known"

    def _outcomes(self) -> Iterator[tuple[str, str]]:
        for attempt in self.history.attempts:
            seq = self.seq_of.get((attempt.signer, attempt.id))
            if landed := (place := self.landed_at(attempt)) is not None:
                seq = place
            entry = self.entry(seq)
            if attempt.forged:
                if attempt.outcome == "saved":
                    yield "authorised", f"a forgery was called saved: {attempt}"
            elif attempt.outcome == "saved":
                if not landed or seq != attempt.seq:
                    yield "saved-is-kept", f"the final log has it at {seq if landed else None}: {attempt}"
                elif attempt.expect_seq not in (None, seq):
                    yield "expect-seq", f"saved at another number: {attempt}"
                elif entry and entry.time > self.wall_ms(attempt.done) + CLOCK_STEP_MS:
                    yield "time", f"entry {seq} is stamped {entry.time}, in the future: {attempt}"
            elif attempt.outcome == "refused":
                if landed and seq and seq <= self.size_before(attempt.sent):
                    yield "exactly-once", f"a repeat of entry {seq} did not get its number: {attempt}"
                elif not self._is_true(attempt, taken_by_other=None if landed else seq):
                    yield "true-reasons", f"the log does not bear out the refusal: {attempt}"

    def _is_true(self, refusal: Attempt, taken_by_other: int | None) -> bool:
        def names(seq: int | None) -> bool:
            return seq is not None and refusal.seq in (None, seq)

        match refusal.reason:
            case "revoked":
                return names(self.policy.revoked_at.get(bytes.fromhex(refusal.signer)))
            case "issuer_revoked":
                return refusal.seq in self.policy.revoked_at.values()
            case "conflict":
                return names(taken_by_other)
            case "closed":
                has_come = self.policy.closing_time() < self.wall_ms(refusal.done) + CLOCK_STEP_MS
                return self.policy.closed_at is not None or has_come
            case "deleted":
                return names(self.policy.deleted_at)
            case "expired" if refusal.id.startswith("auto-"):
                return int(refusal.id.removeprefix("auto-")[:16], 16) <= self.wall_ms(refusal.done) + CLOCK_STEP_MS
            case "seq_passed":
                last = refusal.seq or len(self.log)
                return refusal.expect_seq is not None and refusal.expect_seq <= last <= len(self.log)
            case reason:
                return reason in ("expired", "predecessor_lost")

    def _pipelines(self) -> Iterator[tuple[str, str]]:
        """The log holds a prefix of what an ordered writer was given."""
        last: dict[str, int | None] = {}
        for attempt in self.history.attempts:
            if attempt.pipeline:
                before, seq = last.get(attempt.pipeline, 0), self.landed_at(attempt)
                if seq is not None and (before is None or seq <= before):
                    yield "in-order", f"entry {seq} follows a write that is at {before}: {attempt}"
                last[attempt.pipeline] = seq

    def _reads(self) -> Iterator[tuple[str, str]]:
        truth = [glimpse_of(entry) for entry in self.log]
        expected: dict[str, int] = {}
        for seen in self.history.seen:
            who = f"{seen.via} reader {seen.stream}"
            for got in seen.entries:
                seq = got[0]
                wanted = expected.get(seen.stream, seen.start or seq)
                if seq < wanted or (seq > wanted and seen.via != LATEST):
                    yield "gap-free", f"{who} got {seq} where {wanted} was due"
                if not 1 <= seq <= len(truth) or tuple(got) != truth[seq - 1]:
                    yield "same-for-all", f"{who} got {got}, which is not in the final log"
                expected[seen.stream] = seq + 1

    def first_sent(self, seq: int) -> float:
        return min((a.sent for a in self.tries.get(identity(self.log[seq - 1].write), ())), default=0)

    def _open_up_to(self, key: bytes, time: float) -> float:
        """The last entry that the key may be shown, by the rights that had been sent by then."""
        if key not in self._spells:
            self._spells[key] = [(self.first_sent(began), ended) for began, ended in self.policy.reading_spells(key)]
        return max((ended for sent, ended in self._spells[key] if sent < time), default=0)

    def _rights(self) -> Iterator[tuple[str, str]]:
        for seen in self.history.seen:
            if not seen.entries:
                continue
            allowed = self._open_up_to(bytes.fromhex(seen.reader), seen.done)
            first, (last, stamp, *_) = seen.entries[0][0], seen.entries[-1]
            known = 0 if seen.asked is None else self.size_before(seen.asked)
            what = f"{seen.via} reader {seen.stream} got {first} to {last}"
            if last > allowed:
                yield "private", f"{what}, and may read up to {allowed}"
            elif known >= allowed:
                yield "private", f"{what}, having asked after its right was known to have ended at {allowed}"
            elif seen.expires and stamp > seen.expires + CLOCK_SLACK_MS and last > self._open_up_to(b"", seen.done):
                yield "private", f"{what}, written {stamp - seen.expires} ms after its token expired"
            if first < (floor := max((floor for at, floor in self.policy.trims if at <= known), default=0)):
                yield "trimmed", f"{what}, having asked after the floor was known to be {floor}"

    def _heads(self) -> Iterator[tuple[str, str]]:
        tree, sizes = Tree(), {head.size for head in self.history.heads if head.root}
        roots = {0: tree.root().hex()}
        for entry in self.log:
            tree.append(entry.write.leaf(entry.seq, entry.time))
            if tree.size in sizes:
                roots[tree.size] = tree.root().hex()
        for head in self.history.heads:
            if head.size > len(self.log) or head.root not in ("", roots.get(head.size)):
                yield "same-for-all", f"the final log does not continue {head}"
            if head.asked is not None and head.size < (known := self.size_before(head.asked)):
                yield "never-backward", f"{known} was known before {head}"
