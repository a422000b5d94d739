"""The rules of crates/log/README.md. It keeps its history, so it answers for the state after any entry `k`."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from wire import ADMIN, INVITER, OWNER, READER, ROLES, WRITER, Action, Identity, Owners, Write, commitment

NEVER = 2**63
NOW = NEVER - 1
NO_RANK = -1
OWNERS_FIELDS = {"public", "open", "recovery", "max_age_ms", "max_bytes"}
CLOSING_FIELDS = ("close_at", "extend_ms", "close_by")
GUEST_LIMITS = {"max_payload": 65_536, "writes_per_key": (600, 60_000), "bytes_per_key": (16 << 20, 86_400_000)}


@dataclass(slots=True)
class Grant:
    key: bytes
    role: int
    seq: int
    issuer: bytes | None
    by_owner: bool
    fell_at: int = NEVER
    invited: bool = False


class Policy:
    def __init__(self) -> None:
        self.changed_at: list[int] = []
        self.settings: dict[str, list[tuple[int, Any]]] = defaultdict(list)
        self.grants: list[Grant] = []
        self.grants_to: dict[bytes, list[Grant]] = defaultdict(list)
        self.revoked_at: dict[bytes, int] = {}
        self.fall_after: dict[bytes, int] = {}
        self.owner_since: dict[bytes, int] = {}
        self.records: set[int] = set()
        self.ids: dict[Identity, tuple[int, bytes]] = {}
        self.nonces: dict[
            Identity, set[int | None]
        ] = {}  # Several, if nothing shows which signing a trimmed entry was.
        self.data: list[int] = []
        self.lifts: dict[bytes, list[tuple[Grant, Grant]]] = defaultdict(
            list
        )  # Each grant, and the record that stands for it.
        self.unrecorded: list[Grant] = []
        self.stamp: Callable[[int], tuple[int, int]] = lambda seq: (0, 0)  # An entry's least and greatest time.

    def get(self, name: str, k: int) -> Any:
        history = self.settings[name]
        at = bisect_right(history, k, key=lambda item: item[0])
        return history[at - 1][1] if at else None

    def owners(self, k: int) -> Owners:
        return self.get("owners", k) or Owners(1, ())

    def revoked(self, key: bytes, k: int) -> bool:
        return self.revoked_at.get(key, NEVER) <= k

    def standing(self, key: bytes, k: int) -> list[Grant]:
        return [grant for grant in self.grants_to.get(key, ()) if grant.seq <= k < grant.fell_at]

    def roles(self, key: bytes, k: int) -> set[int]:
        return set() if self.revoked(key, k) else {grant.role for grant in self.standing(key, k)}

    def role_names(self, key: bytes, k: int) -> set[str]:
        return {ROLES[role] for role in self.roles(key, k)} | ({"owner"} if key in self.owners(k).keys else set())

    def rank(self, signers: tuple[bytes, ...], together: bool, k: int) -> int:
        if signed_by(self.owners(k), signers):
            return OWNER
        return NO_RANK if together else max(self.roles(signers[0], k) - {READER, WRITER}, default=NO_RANK)

    def may_write(self, key: bytes, k: int) -> bool:
        allowed = key in self.owners(k).keys or self.roles(key, k) - {READER} or self.get("set_open", k)
        return bool(allowed) and not self.revoked(key, k)

    def may_read(self, key: bytes | None, k: int) -> bool:
        if self.get("set_public", k):
            return True
        return key is not None and (key in self.owners(k).keys or bool(self.roles(key, k) - {WRITER}))

    def last_data(self, k: int) -> int:
        at = bisect_right(self.data, k)
        return self.data[at - 1] if at else 0

    def extension_is_late(self, k: int, time: float) -> bool:
        """Whether ignoring data from before the first extension gives a close by then. It only names a violation, and excuses none."""
        first = next((seq for seq, ms in self.settings["extend_ms"] if ms), NEVER)
        return 0 < self.last_data(k) < first <= k and (self.get("close_at", k) or NEVER) <= time

    def owes_close_at(self, write: Write, k: int, due: int) -> bool:
        """Whether the write needs the `close_at` of `due` to cover data from before the first extension."""
        kind, args = write.action
        fields = dict(args) if kind == "set" else {"close_at": args[0]} if kind == "close_at" else {}
        close_at, extension, close_by = (fields.get(name, self.get(name, k)) for name in CLOSING_FIELDS)
        first, last = next((seq for seq, ms in self.settings["extend_ms"] if ms), NEVER), self.last_data(k)
        if not (fields.keys() & CLOSING_FIELDS and close_at and extension and 0 < last < first):
            return False
        least, most = self.stamp(last)
        return least <= due - extension <= most and close_at < min(due, close_by or NEVER)

    def closes_at(self, k: int, surely: bool) -> int:
        """If nobody saw the last data's time, `surely` takes the greatest that it can be, and otherwise the least."""
        time, extension, last = self.get("close_at", k) or NEVER, self.get("extend_ms", k), self.last_data(k)
        if extension and last:
            time = max(time, self.stamp(last)[surely] + extension)
        return min(time, self.get("close_by", k) or NEVER)

    def closed(self, k: int, time: int, surely: bool = False) -> bool:
        return bool(self.get("close", k)) or self.closes_at(k, surely) <= time

    def limit(self, name: str, write: Write, k: int) -> Any:
        if write.action.kind != "data":
            return None
        if self.settings[name] and self.settings[name][0][0] <= k:
            return self.get(name, k)
        key = write.signers[0]
        granted = any(grant.seq <= k < min(grant.fell_at, record.fell_at) for grant, record in self.lifts.get(key, ()))
        return None if granted or key in self.owners(k).keys or self.get("set_open", k) else GUEST_LIMITS[name]

    def largest(self, write: Write, k: int) -> int:
        most, rate = self.limit("max_payload", write, k), self.limit("bytes_per_key", write, k)
        return min(NEVER if most is None else most, rate[0] if rate else NEVER)

    def app(self, k: int) -> bytes | None:
        return None if self.get("app_grant", k) else self.get("app", k)

    def objections(self, write: Write, k: int, time: int, surely: bool = False) -> dict[str, int | None]:
        """Every true reason not to accept the write as entry k + 1, each with its `at`."""
        found: dict[str, int | None] = {}
        kind, args = write.action
        used_at, content = self.ids.get(write.identity(), (NEVER, b""))
        if used_at <= k:
            found["duplicate" if content == write.content else "conflict"] = used_at
        if at := self.get("delete", k):
            found["deleted"] = at
        invitation = write.invitation
        named = (
            args[1] if kind in ("grant", "grant_roles") else args[0].keys if kind in ("set_owners", "recover") else ()
        )
        issuers = [invitation.issuer] if invitation else []
        for reason, keys in (("revoked", write.signers), ("issuer_revoked", issuers), ("names_revoked_key", named)):
            if barred := [self.revoked_at[key] for key in keys if self.revoked(key, k)]:
                found[reason] = barred[0]
        orphan = write.after is not None and self.ids.get(write.identity(write.after), (NEVER,))[0] > k
        if write.after_nonce is not None and not orphan:
            nonces = self.nonces[write.identity(write.after)]
            orphan = write.after_nonce not in nonces or (len(nonces) > 1 and not surely)
        closes = kind in ("data", "close_at") or (kind == "set" and bool(dict(args).keys() & CLOSING_FIELDS))
        conditions = {
            "closed": closes and self.closed(k, time, surely),
            "over_size": (write.length or 0) > self.largest(write, k),
            "invitation_expired": invitation is not None and invitation.expires % 2**48 < time,
            "seq_passed": write.expect_seq is not None and write.expect_seq <= k,
            "seq_ahead": write.expect_seq is not None and write.expect_seq > k + 1,
            "expired": write.id.deadline < time,
            "predecessor_missing": orphan,
            "predecessor_lost": orphan
            and not write.after.named
            and write.after_nonce is None
            and write.after.deadline < time
            or orphan
            and write.hash is None,
            "no_namespace": k == 0 and kind != "create",
            "deadline_too_far": not write.id.named and write.id.deadline > time + 300_000,
            "not_writer" if kind == "data" and not invitation else "not_entitled": not self._entitled(write, k),
        }
        return found | {reason: None for reason, holds in conditions.items() if holds}

    def _entitled(self, write: Write, k: int) -> bool:
        rank = self.rank(write.signers, write.together, k)
        match write.action:
            case ("create", (_, _, owners, _)):
                return k == 0 and signed_by(owners, write.signers)
            case ("data", _) if write.invitation:
                return self.rank((write.invitation.issuer,), False, k) >= INVITER and write.invitation.app in (
                    None,
                    self.app(k),
                )
            case ("data", _):
                return rank == OWNER if write.together else self.may_write(write.signers[0], k)
            case ("grant", (role, _)):
                return bool(rank > role)
            case ("grant_roles", (roles, _)):
                return bool(rank > max(roles))
            case ("set", fields):
                return rank >= (OWNER if OWNERS_FIELDS & dict(fields).keys() else ADMIN)
            case ("resume", _):
                return False  # These stories stay in era 0.
            case ("revoke", (keys, _)):
                return all(self._may_revoke(write.signers[0], rank, key, k) for key in keys)
            case ("recover", (owners,)):
                return bool(self.get("set_recovery", k) == commitment(owners)) and signed_by(owners, write.signers)
            case ("close" | "close_at" | "set_placement", _):
                return rank >= ADMIN
        return rank == OWNER

    def _may_revoke(self, signer: bytes, rank: int, key: bytes, k: int) -> bool:
        if rank == OWNER:
            return key not in self.owners(k).keys
        grants = self.standing(key, k)
        if rank == NO_RANK or self.owner_since.get(key, NEVER) <= k or any(g.role >= rank for g in grants):
            return False
        return rank == ADMIN or ({g.issuer for g in grants} == {signer} and not self.get("set_open", k))

    def apply(self, write: Write, seq: int) -> None:
        self.ids.setdefault(write.identity(), (seq, write.content))
        self.nonces.setdefault(write.identity(), {write.nonce})
        if write.action.kind == "data":
            self.data.append(seq)
        issuer = write.signers[0] if len(write.signers) == 1 else None
        if invitation := write.invitation:
            by_owner = signed_by(self.owners(seq - 1), (invitation.issuer,))
            for role in (WRITER, READER)[: 1 + invitation.may_read]:
                self._grant(Grant(write.signers[0], role, seq, invitation.issuer, by_owner, invited=True))
        elif write.action.kind == "data":
            return
        elif write.action.kind == "create":
            _, _, owners, changes = write.action.args
            for change in (Action("set_owners", (owners,)), *changes):
                self._change(change, seq, issuer, True)
        else:
            self._change(write.action, seq, issuer, signed_by(self.owners(seq - 1), write.signers))
        self.changed_at.append(seq)

    def _change(self, change: Action, seq: int, issuer: bytes | None, by_owner: bool) -> None:
        match change:
            case ("grant", (role, keys)):
                for key in keys:
                    self._grant(Grant(key, role, seq, issuer, by_owner))
            case ("grant_roles", (roles, keys)):
                for role in roles:
                    self._change(Action("grant", (role, keys)), seq, issuer, by_owner)
            case ("set", fields):
                for name, value in fields:
                    self.settings[f"set_{name}" if name in ("public", "open", "recovery") else name].append(
                        (seq, value)
                    )
                if {"max_age_ms", "max_bytes"} & dict(fields).keys():
                    self.settings["set_retention"].append(
                        (seq, (self.get("max_age_ms", seq), self.get("max_bytes", seq)))
                    )
            case ("set_retention", values):
                self._change(Action("set", tuple(zip(("max_age_ms", "max_bytes"), values))), seq, issuer, by_owner)
            case ("set_placement", values):
                self._change(Action("set", tuple(zip(("own_committee", "members"), values))), seq, issuer, by_owner)
            case ("revoke", (keys, after)):
                for key in keys:
                    self.revoked_at.setdefault(key, seq)
                    if after is not None:
                        self.fall_after[key] = min(after, self.fall_after.get(key, NEVER))
                self._cascade(seq)
            case ("set_owners" | "recover" as kind, (owners,)):
                self.settings["owners"].append((seq, owners))
                for key in owners.keys:
                    self.owner_since.setdefault(key, seq)
                if kind == "recover":
                    self.settings["set_recovery"].append((seq, None))
            case ("trim", (floor,)):
                self.settings["floor"].append((seq, max(min(floor, seq), self.get("floor", seq) or 1)))
            case ("delete", _):
                self.settings["floor"].append((seq, seq))
                self.settings["delete"].append((seq, seq))
            case ("close", _):
                self.settings["close"].append((seq, True))
            case (kind, args):
                self.settings[kind].append((seq, args[0] if len(args) == 1 else args))

    def _grant(self, grant: Grant) -> None:
        issuers = {g.issuer: g for g in self.standing(grant.key, grant.seq) if g.role == grant.role}
        if not grant.invited and grant.role != READER and (grant.issuer in issuers or len(issuers) < 4):
            self.lifts[grant.key].append((grant, issuers.get(grant.issuer, grant)))
            self.unrecorded += [grant] * (grant.issuer in issuers)
        if grant.issuer not in issuers and len(issuers) < 4:
            self.records.add(grant.seq)
            self.grants.append(grant)
            self.grants_to[grant.key].append(grant)

    def _cascade(self, seq: int) -> None:
        """One pass is enough, since a grant rests only on earlier ones."""
        for grant in (*self.grants, *self.unrecorded):
            if grant.fell_at == NEVER and grant.issuer is not None:
                needs = max(grant.role, WRITER)
                backed = grant.by_owner or any(
                    g.seq < grant.seq and g.role > needs and g.fell_at == NEVER for g in self.grants_to[grant.issuer]
                )
                if not backed or self.fall_after.get(grant.issuer, NEVER) < grant.seq:
                    grant.fell_at = seq


def signed_by(owners: Owners, signers: tuple[bytes, ...]) -> bool:
    return len(signers) >= owners.threshold and all(key in owners.keys for key in signers)
