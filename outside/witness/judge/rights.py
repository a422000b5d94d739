"""The rules of crates/log/README.md, apart from open namespaces and recovery, which the load does not use."""

from collections import defaultdict
from itertools import product
from math import inf
from typing import Any, NamedTuple

from ..proofs import Entry
from ..wire import Change, FirstPolicy, PolicyChange, Role, Write

Spell = tuple[int, float]
"""The numbers of the entries that began and ended a right."""
NONE, INVITER, ADMIN, OWNER = range(4)
RANKS = {Role.READER: NONE, Role.WRITER: NONE, Role.INVITER: INVITER, Role.ADMIN: ADMIN}
BY_ADMINS = (Change.CLOSE, Change.CLOSE_AT, Change.SET_PLACEMENT)
OWNERS_SETTINGS = {"public", "open", "recovery", "max_age_ms", "max_bytes", "batches"}
OF_CLOSING = {"close_at", "extend_ms", "close_by"}


class Grant(NamedTuple):
    at: int
    role: Role
    issuer: bytes
    by_owner: bool


class Retention(NamedTuple):
    began: int
    ended: float
    max_age_ms: int


class Policy:
    """A namespace's rights, built from its entries in order. It remembers when each began and ended."""

    def __init__(self) -> None:
        self.owners: list[bytes] = []
        self.threshold = 1
        self.ever_owners: set[bytes] = set()
        self.grants: dict[bytes, list[Grant]] = defaultdict(list)
        self.revoked_at: dict[bytes, int] = {}
        self.withdrawals: dict[tuple[bytes, Role], list[int]] = defaultdict(list)
        self.falls_after: dict[bytes, int] = {}
        self.public: list[Spell] = []
        self.trims: list[tuple[int, int]] = []
        """The number and floor of each trim, and of the deletion."""
        self.retentions: list[Retention] = []
        self.closed_at: int | None = None
        self.settings: dict[str, Any] = {}
        self.last_data: float | None = None
        """The last data entry's time, once an extension has been set."""
        self.is_catalog = False
        self.deleted_at: int | None = None

    def closing_time(self) -> float:
        close_at, extend_ms, close_by = (self.settings.get(name) for name in ("close_at", "extend_ms", "close_by"))
        extended = max(inf if close_at is None else close_at, self.last_data + extend_ms if extend_ms else 0)
        return float(min(extended, inf if close_by is None else close_by))

    def _standing(self, key: bytes) -> list[Grant]:
        return [grant for grant in self.grants.get(key, ()) if self._stands(grant) and self._end(key, grant) == inf]

    def _end(self, key: bytes, grant: Grant) -> float:
        """The withdrawal that ended this grant of the key's."""
        return next((at for at in self.withdrawals.get((key, grant.role), ()) if at > grant.at), inf)

    def undoes(self, write: Write) -> int:
        """The last withdrawal of a role that this grant or invitation gives, if it was not signed since. Else 0."""
        action, given = write.action, list[tuple[bytes, Role]]()
        if write.invitation and not self._may_write(write.keys):
            given = [(write.signer, Role.WRITER)]
        elif isinstance(action, PolicyChange) and action.kind in (Change.GRANT, Change.GRANT_ROLES, Change.APP_GRANT):
            given = [(key, role) for key in action.keys for role in action.roles or [Role(action.value or 0)]]
        unknown = (at for one in given for at in self.withdrawals.get(one, ()) if at > (write.since or 0))
        return max(unknown, default=0) if given else 0

    def _stands(self, grant: Grant) -> bool:
        def backs(earlier: Grant) -> bool:
            is_held = earlier.at < grant.at < self._end(grant.issuer, earlier)
            return is_held and RANKS[earlier.role] > RANKS[grant.role] and self._stands(earlier)

        is_backed = grant.by_owner or any(map(backs, self.grants.get(grant.issuer, ())))
        return is_backed and grant.at <= self.falls_after.get(grant.issuer, grant.at)

    def _rank(self, keys: list[bytes]) -> int:
        if len(set(keys)) >= self.threshold and set(keys) <= set(self.owners):
            return OWNER
        if len(keys) > 1 or keys[0] in self.revoked_at:
            return NONE
        return max((RANKS[grant.role] for grant in self._standing(keys[0])), default=NONE)

    def _may_write(self, keys: list[bytes]) -> bool:
        if len(keys) > 1:
            return self._rank(keys) == OWNER
        return keys[0] in self.owners or any(grant.role != Role.READER for grant in self._standing(keys[0]))

    def _may_revoke(self, signer: bytes, rank: int, key: bytes) -> bool:
        if rank == OWNER:
            return key not in self.owners
        grants = self._standing(key)
        if key in self.ever_owners or any(RANKS[grant.role] >= rank for grant in grants):
            return False
        return rank == ADMIN or (rank == INVITER and {grant.issuer for grant in grants} == {signer})

    def _may_change(self, write: Write, change: PolicyChange) -> bool:
        rank = self._rank(write.keys)
        if change.kind == Change.WITHDRAW and rank < ADMIN and not self.settings.get("withdrawals"):
            return False
        if change.kind == Change.WITHDRAW and list(change.keys) == [write.signer]:
            return any(grant.role in change.roles for grant in self._standing(write.signer))
        if change.kind in (Change.REVOKE, Change.WITHDRAW):
            return all(self._may_revoke(write.signer, rank, key) for key in change.keys)
        if change.kind != Change.APP_GRANT and any(key in self.revoked_at for key in change.keys):
            return False
        if change.kind == Change.GRANT:
            return rank > RANKS[Role(change.value or 0)]
        if change.kind == Change.GRANT_ROLES:
            return all(rank > RANKS[role] for role in change.roles)
        if change.kind == Change.SET:
            return rank >= (OWNER if OWNERS_SETTINGS & change.settings.keys() else ADMIN)
        return rank >= (ADMIN if change.kind in BY_ADMINS else OWNER)

    def reading_spells(self, key: bytes) -> list[Spell]:
        if key in self.owners:
            return [(1, inf)]
        grants = [grant for grant in self.grants.get(key, ()) if grant.role == Role.READER]
        return self.public + [(grant.at, min(self.revoked_at.get(key, inf), self._end(key, grant))) for grant in grants]

    def objection(self, entry: Entry) -> str | None:
        """Why the policy so far does not allow this entry, if it does not. Revocation is judged apart."""
        write, action = entry.write, entry.write.action
        if isinstance(action, FirstPolicy) != (entry.seq == 1):
            return "a first policy must be entry 1, and no other"
        if isinstance(action, FirstPolicy):
            is_signed = len(set(write.keys)) >= action.threshold and set(write.keys) <= set(action.owners)
            sound = action.id == write.ns and is_signed
            return None if sound else "the first policy is not the ID's, or not its owners'"
        if self.deleted_at is not None:
            return f"after the deletion at {self.deleted_at}"
        if self.settings.get("shut") and self._rank(write.keys) != OWNER:
            return "not its owners', while the namespace is shut"
        if isinstance(action, PolicyChange):
            moves_close = action.kind == Change.CLOSE_AT or OF_CLOSING & action.settings.keys()
            if moves_close and (self.closed_at is not None or entry.time >= self.closing_time()):
                return "a change of the closing time after the close"
            return None if self._may_change(write, action) else "a change by signers who lack the right"
        if self.closed_at is not None:
            return f"data after the close at {self.closed_at}"
        if entry.time >= self.closing_time():
            return "data after the closing time"
        if write.batch and not (self.settings.get("batches") and write.signer and not write.invitation):
            return "of a batch that is not allowed"
        if (most := self.settings.get("max_payload")) is not None and len(action) > most:
            return f"data of over {most} bytes"
        if invitation := write.invitation:
            is_named = invitation.app == self.settings.get("app") != write.ns and not self.is_catalog
            if invitation.app and not is_named:
                return "an invitation of an app that the namespace does not name"
            valid = self._rank([invitation.issuer]) >= INVITER and invitation.last_moment() >= entry.time
            return None if valid else "an invitation that is not valid"
        return None if self._may_write(write.keys) else "data by a key that is no writer"

    def apply(self, entry: Entry) -> None:
        seq, write = entry.seq, entry.write
        if isinstance(write.action, bytes) and self.last_data is not None:
            self.last_data = entry.time
        if isinstance(write.action, FirstPolicy) and seq == 1:
            owners = PolicyChange(Change.SET_OWNERS, write.action.owners, write.action.threshold)
            for change in (owners, *write.action.changes):
                self._change(seq, write, change)
        elif isinstance(write.action, PolicyChange):
            self._change(seq, write, write.action)
        elif write.invitation and not self.withdrawals.get((write.signer, Role.WRITER)):
            issuer = write.invitation.issuer
            self.grants[write.signer].append(Grant(seq, Role.WRITER, issuer, self._rank([issuer]) == OWNER))

    def _change(self, seq: int, write: Write, change: PolicyChange) -> None:
        self.settings.update(change.settings)
        if self.settings.get("extend_ms") and self.last_data is None:
            self.last_data = -inf
        match change.kind:
            case Change.SET:
                for name, kind in (("public", Change.SET_PUBLIC), ("max_age_ms", Change.SET_RETENTION)):
                    if name in change.settings:
                        self._change(seq, write, PolicyChange(kind, value=change.settings[name]))
            case Change.GRANT_ROLES:
                for role in change.roles:
                    self._change(seq, write, PolicyChange(Change.GRANT, change.keys, role))
            case Change.APP_GRANT:
                self.is_catalog = True
            case Change.GRANT:
                grant = Grant(seq, Role(change.value or 0), write.signer, self._rank(write.keys) == OWNER)
                for key in change.keys:
                    self.grants[key].append(grant)
            case Change.REVOKE:
                for key in change.keys:
                    self.revoked_at.setdefault(key, seq)
                    if change.value is not None:
                        self.falls_after[key] = min(change.value, self.falls_after.get(key, change.value))
            case Change.WITHDRAW:
                for key, role in product(change.keys, change.roles):
                    self.withdrawals[key, role].append(seq)
            case Change.SET_PUBLIC if change.value:
                self.public.append((seq, inf))
            case Change.SET_PUBLIC:
                self.public = [(began, min(ended, seq)) for began, ended in self.public]
            case Change.SET_OWNERS:
                self.owners, self.threshold = list(change.keys), change.value or 1
                self.ever_owners.update(change.keys)
            case Change.CLOSE:
                self.closed_at = self.closed_at or seq
            case Change.CLOSE_AT:
                self.settings["close_at"] = change.value
            case Change.TRIM:
                self.trims.append((seq, min(seq, change.value or 0)))
            case Change.DELETE:
                self.deleted_at = seq
                self.trims.append((seq, seq))
            case Change.SET_RETENTION:
                self.retentions = [one._replace(ended=min(one.ended, seq)) for one in self.retentions]
                if change.value is not None:
                    self.retentions.append(Retention(seq, inf, change.value))
