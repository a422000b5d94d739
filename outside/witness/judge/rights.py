"""The part of docs/rights.md that the load uses: one owner, writers, readers, invitations, closing and trims."""

from collections import defaultdict
from math import inf

from ..proofs import Entry
from ..wire import Change, FirstPolicy, PolicyChange, Role, Write

Spell = tuple[int, float]
"""The numbers of the entries that began and ended a right."""


class Policy:
    """A namespace's rights, built from its entries in order. It remembers when each began and ended."""

    def __init__(self) -> None:
        self.owners: list[bytes] = []
        self.grants: dict[tuple[bytes, int | None], list[tuple[int, bytes]]] = defaultdict(list)
        """The number and issuer of each grant, by key and role."""
        self.revoked_at: dict[bytes, int] = {}
        self.falls_after: dict[bytes, int] = {}
        self.public: list[Spell] = []
        self.trims: list[tuple[int, int]] = []
        """Each one's number and floor."""
        self.closed_at: int | None = None

    def holds(self, key: bytes, role: Role) -> bool:
        grants = self.grants.get((key, role), ())
        standing = any(at <= self.falls_after.get(issuer, at) for at, issuer in grants)
        return key in self.owners or (standing and key not in self.revoked_at)

    def reading_spells(self, key: bytes) -> list[Spell]:
        if key in self.owners:
            return [(1, inf)]
        return self.public + [(at, self.revoked_at.get(key, inf)) for at, _ in self.grants.get((key, Role.READER), ())]

    def objection(self, entry: Entry) -> str | None:
        """Why the policy so far does not allow this entry, if it does not. Revocation is judged apart."""
        write, action = entry.write, entry.write.action
        if isinstance(action, FirstPolicy) != (entry.seq == 1):
            return "a first policy must be entry 1, and no other"
        if isinstance(action, FirstPolicy):
            sound = action.id == write.ns and write.signer in action.owners
            return None if sound else "the first policy is not the ID's, or not its owner's"
        if isinstance(action, PolicyChange):
            return None if write.signer in self.owners else "a change by a key that is no owner"
        if self.closed_at is not None:
            return f"data after the close at {self.closed_at}"
        if invitation := write.invitation:
            valid = self.holds(invitation.issuer, Role.INVITER) and invitation.last_moment() >= entry.time
            return None if valid else "an invitation that is not valid"
        return None if self.holds(write.signer, Role.WRITER) else "data by a key that is no writer"

    def apply(self, seq: int, write: Write) -> None:
        if isinstance(write.action, FirstPolicy) and seq == 1:
            self.owners = write.action.owners
            for change in write.action.changes:
                self._change(seq, write.signer, change)
        elif isinstance(write.action, PolicyChange):
            self._change(seq, write.signer, write.action)
        elif write.invitation:
            self.grants[write.signer, Role.WRITER].append((seq, write.invitation.issuer))

    def _change(self, seq: int, signer: bytes, change: PolicyChange) -> None:
        if change.kind == Change.SET_PUBLIC and change.value:
            self.public.append((seq, inf))
        elif change.kind == Change.SET_PUBLIC:
            self.public = [(began, min(ended, seq)) for began, ended in self.public]
        elif change.kind == Change.TRIM:
            self.trims.append((seq, min(seq, change.value or 0)))
        elif change.kind == Change.CLOSE:
            self.closed_at = self.closed_at or seq
        for key in change.keys:
            if change.kind == Change.GRANT:
                self.grants[key, change.value].append((seq, signer))
                continue
            self.revoked_at.setdefault(key, seq)
            if change.value is not None:
                self.falls_after[key] = min(change.value, self.falls_after.get(key, change.value))
