"""Encoding, hashes, keys and writes, as docs/formats.md defines them."""

import base64
import hashlib
import struct
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import reduce
from typing import Any, TypeVar

from nacl.bindings import crypto_sign, crypto_sign_open, crypto_sign_seed_keypair
from nacl.exceptions import BadSignatureError

T = TypeVar("T")
INVITATION_VERSION_1 = 1 << 48
BATCH_ENTRIES = 1024


class Malformed(Exception):
    """Bytes that the format does not allow, or that nothing in this load could have produced."""


class Role(IntEnum):
    READER = 0
    WRITER = 1
    INVITER = 2
    ADMIN = 3


class Change(IntEnum):
    GRANT = 0
    REVOKE = 1
    SET_PUBLIC = 2
    SET_OWNERS = 4
    CLOSE = 7
    CLOSE_AT = 8
    TRIM = 9
    DELETE = 10
    SET_RETENTION = 11
    SET_PLACEMENT = 12
    RESUME = 13
    SET = 14
    GRANT_ROLES = 15
    APP_GRANT = 16
    WITHDRAW = 18


class Cursor:
    """Reads Borsh values from the front of some bytes."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, count: int) -> bytes:
        start, self.at = self.at, self.at + count
        if self.at > len(self.data):
            raise Malformed("the bytes end too soon")
        return self.data[start : self.at]

    def int(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def blob(self) -> bytes:
        return self.take(self.int(4))

    def hash(self) -> bytes:
        return self.take(32)

    def key(self) -> bytes:
        if self.int(1) != 0:
            raise Malformed("unknown kind of key")
        return self.take(32)

    def many(self, one: Callable[[], T]) -> list[T]:
        return [one() for _ in range(self.int(4))]

    def maybe(self, one: Callable[[], T]) -> T | None:
        return one() if self.int(1) else None

    def more(self) -> bool:
        return self.at < len(self.data)


def u32(number: int) -> bytes:
    return struct.pack("<I", number)


def u64(number: int) -> bytes:
    return struct.pack("<Q", number)


def blob(data: bytes) -> bytes:
    return u32(len(data)) + data


def maybe(data: bytes | None) -> bytes:
    return b"\0" if data is None else b"\1" + data


def key_list(keys: Sequence[bytes]) -> bytes:
    return u32(len(keys)) + b"".join(b"\0" + key for key in keys)


def digest(domain: int, *parts: bytes) -> bytes:
    return hashlib.sha256(bytes([domain]) + b"".join(parts)).digest()


def payload_hash(payload: bytes) -> bytes:
    return digest(3, blob(payload))


def holds(key: bytes, label: bytes, signed: bytes, signature: bytes) -> bool:
    """Stricter than ZIP-215, which makes no difference to signatures that were made honestly."""
    try:
        crypto_sign_open(signature + b"\x0ekeelway1 " + label + signed, key)
    except BadSignatureError:
        return False
    return True


class Key:
    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.public, self._secret = crypto_sign_seed_keypair(seed)

    def sign(self, label: bytes, signed: bytes) -> bytes:
        return crypto_sign(b"\x0ekeelway1 " + label + signed, self._secret)[:64]

    def token(self, ns: bytes, expires: int) -> bytes:
        return b"\0" + self.public + u64(expires) + self.sign(b"token", digest(12, ns, u64(expires)))

    def ticket(self, network: bytes, app: bytes, issued: int, writes_until: int | None) -> bytes:
        """It lets the app create for a day, with limits that no run reaches."""
        terms = b"\0" + app + u64(issued) + u64(issued + 86_400_000) + u64(1 << 30) + u64(1 << 50)
        lapse = b"" if writes_until is None else u64(writes_until)
        signature = self.sign(b"tickt", digest(43 if lapse else 16, network, terms, lapse))
        return (lapse and b"\xff" + lapse) + b"\0" + self.public + terms + signature

    def invite(self, ns: bytes, guest: bytes, expires: int) -> bytes:
        signature = self.sign(b"invit", invitation_digest(ns, guest, False, expires))
        return b"\0" + self.public + b"\0" + u64(expires) + signature

    def invite_to_app(self, app: bytes, guest: bytes, expires: int) -> bytes:
        signature = self.sign(b"invit", invitation_digest(app, guest, False, expires, is_app=True))
        return b"\0" + self.public + b"\2" + app + b"\0" + u64(expires) + signature


def token_text(token: bytes) -> str:
    return base64.urlsafe_b64encode(token).decode().rstrip("=")


def invitation_digest(ns: bytes, guest: bytes, may_read: bool, expires: int, is_app: bool = False) -> bytes:
    return digest(26 if is_app else 11, ns, b"\0", guest, bytes([may_read]), u64(expires))


@dataclass(frozen=True, slots=True)
class WriteId:
    deadline: int
    unique: bytes
    """A nonce of 8 bytes, or a name of 16."""

    @staticmethod
    def named(text: str, deadline: int) -> "WriteId":
        return WriteId(deadline, digest(14, blob(text.encode()))[:16])

    @staticmethod
    def printed(text: str) -> "WriteId":
        """From the form that clients take and print. A name gets the deadline 0."""
        if not text.startswith("auto-"):
            return WriteId.named(text, 0)
        return WriteId(int(text[5:21], 16), bytes.fromhex(text[21:37])[::-1])

    @staticmethod
    def read(cursor: Cursor) -> "WriteId":
        size = 16 if cursor.int(1) else 8
        return WriteId(cursor.int(8), cursor.take(size))

    def encode(self) -> bytes:
        return bytes([len(self.unique) == 16]) + u64(self.deadline) + self.unique

    def identity(self) -> str:
        """Equal for two IDs exactly when they are the same ID: a name under any deadline is."""
        if len(self.unique) == 16:
            return self.unique.hex()
        return f"auto-{self.deadline:016x}{self.unique[::-1].hex()}"


@dataclass(frozen=True, slots=True)
class Invitation:
    issuer: bytes
    may_read: bool
    expires: int
    signature: bytes
    app: bytes | None = None

    @staticmethod
    def read(cursor: Cursor) -> "Invitation":
        issuer, scope = cursor.key(), cursor.int(1)
        app, may_read = (cursor.hash(), cursor.int(1)) if scope == 2 else (None, scope)
        return Invitation(issuer, bool(may_read), cursor.int(8), cursor.take(64), app)

    def last_moment(self) -> int:
        is_new = INVITATION_VERSION_1 <= self.expires < 2 * INVITATION_VERSION_1
        return self.expires - INVITATION_VERSION_1 * is_new


@dataclass(frozen=True, slots=True)
class PolicyChange:
    kind: Change
    keys: Sequence[bytes] = ()
    value: int | None = None
    """A grant's role, a setting, a threshold, a floor, or the number after which a revoked key's grants fall."""
    roles: Sequence[Role] = ()
    """Of a grant of several."""
    settings: Mapping[str, Any] = field(default_factory=dict)
    """What a `Set` or a `Resume` names."""


@dataclass(frozen=True, slots=True)
class FirstPolicy:
    id: bytes
    network: bytes
    threshold: int
    owners: list[bytes]
    changes: list[PolicyChange]


@dataclass(frozen=True, slots=True)
class Batch:
    """An atomic batch's payloads from `index` on, and the link of its chain that stands for those before."""

    count: int
    index: int
    link: bytes
    payloads: Sequence[bytes]

    @staticmethod
    def read(cursor: Cursor) -> "Batch":
        count, index, link, inner = cursor.int(4), cursor.int(4), cursor.hash(), Cursor(cursor.blob())
        payloads = []
        while inner.more():
            payloads.append(inner.blob())
        if not 2 <= count <= BATCH_ENTRIES or not 0 < len(payloads) == count - index:
            raise Malformed(f"a batch of {count} has {len(payloads)} payloads from {index} on")
        return Batch(count, index, link, payloads)

    def encode(self) -> bytes:
        """As an action."""
        return (
            b"\0\2" + u32(self.count) + u32(self.index) + self.link + blob(b"".join(map(blob, self.payloads))) + b"\0"
        )

    def link_after(self, count: int) -> bytes:
        return reduce(lambda link, payload: digest(70, link, blob(payload)), self.payloads[:count], self.link)

    def content(self) -> bytes:
        return digest(71, u32(self.count), self.link_after(len(self.payloads)))

    def skip(self, count: int) -> "Batch":
        """It has the same content, and so the same signature."""
        return Batch(self.count, self.index + count, self.link_after(count), self.payloads[count:])


@dataclass(slots=True)
class Write:
    raw: bytes
    ns: bytes
    id: WriteId
    after: WriteId | None
    expect_seq: int | None
    action: bytes | FirstPolicy | PolicyChange
    invitation: Invitation | None
    content: bytes
    signer: bytes
    """Empty if owners sign together."""
    keys: list[bytes]
    signatures: list[bytes]
    digest: bytes
    hash: bytes
    batch: Batch | None = None
    part: int = 0
    """Which of its batch's entries it stands for. `action` is that entry's payload."""
    gathered: bool = False
    """Whether its signing marks its batch as made of single writes."""
    since: int | None = None
    """The last entry that a grant's signers knew of, if they name one."""
    forged: bool = False
    """Set by the load, on a write that it knows to have a bad signature or form."""

    def parts(self) -> list["Write"]:
        """One for each number that it takes."""
        if not self.batch:
            return [self]
        return [replace(self, action=one, part=at) for at, one in enumerate(self.batch.payloads, self.batch.index)]

    def leaf(self, seq: int, time: int) -> bytes:
        if self.batch:
            return digest(72, u64(seq), u64(time), self.hash, u32(self.part))
        return digest(0, u64(seq), u64(time), self.hash)


def _read_setting(cursor: Cursor) -> tuple[str, object]:
    def number(size: int) -> Callable[[], object]:
        return lambda: cursor.maybe(lambda: cursor.int(size))

    def flag() -> bool:
        return bool(cursor.int(1))

    def rate() -> tuple[int, int] | None:
        return cursor.maybe(lambda: (cursor.int(8), cursor.int(8)))

    def hashed() -> bytes | None:
        return cursor.maybe(cursor.hash)

    kinds: list[tuple[str, Callable[[], object]]] = [
        *[("public", flag), ("open", flag), ("close_at", number(8)), ("recovery", hashed)],
        *[("max_age_ms", number(8)), ("max_bytes", number(8)), ("own_committee", flag), ("members", number(1))],
        *[("sites", lambda: cursor.many(cursor.blob)), ("max_payload", number(4)), ("writes_per_key", rate)],
        *[("bytes_per_key", rate), ("extend_ms", number(8)), ("close_by", number(8)), ("app", hashed)],
        *[("batches", flag), ("withdrawals", flag)],
    ]
    if (kind := cursor.int(1)) >= len(kinds):
        raise Malformed(f"a setting of kind {kind}")
    name, read = kinds[kind]
    return name, read()


def _read_order(cursor: Cursor) -> tuple[WriteId | None, int | None]:
    """The predecessor, and the entry that a grant is since. Which signing or era it names is passed over."""
    if (kind := cursor.int(1)) < 2:
        return WriteId.read(cursor) if kind else None, None
    if kind == 3:
        _era, since = cursor.int(4), cursor.int(8)
        return cursor.maybe(lambda: WriteId.read(cursor)), since
    cursor.int(8)
    return cursor.maybe(lambda: (WriteId.read(cursor), cursor.maybe(lambda: cursor.int(8)))[0]), None


def _read_change(cursor: Cursor) -> PolicyChange:
    match cursor.int(1):
        case Change.RESUME:
            return PolicyChange(Change.RESUME, value=cursor.int(4), settings={"shut": not cursor.int(1)})
        case Change.SET:
            return PolicyChange(Change.SET, settings=dict(cursor.many(lambda: _read_setting(cursor))))
        case Change.GRANT_ROLES | Change.APP_GRANT as kind:
            roles = cursor.many(lambda: Role(cursor.int(1)))
            return PolicyChange(Change(kind), cursor.many(cursor.key), roles=roles)
        case Change.WITHDRAW:
            roles, keys = cursor.many(lambda: Role(cursor.int(1))), cursor.many(cursor.key)
            if cursor.int(1):
                raise Malformed("a copy of a withdrawal, which this load never sends")
            return PolicyChange(Change.WITHDRAW, keys, roles=roles)
        case Change.GRANT:
            role = cursor.int(1)
            return PolicyChange(Change.GRANT, cursor.many(cursor.key), role)
        case Change.REVOKE:
            keys, grants = cursor.many(cursor.key), cursor.int(1)
            return PolicyChange(Change.REVOKE, keys, cursor.int(8) if grants == 2 else (None, 0)[grants])
        case Change.SET_PUBLIC:
            return PolicyChange(Change.SET_PUBLIC, value=cursor.int(1))
        case Change.SET_OWNERS:
            threshold = cursor.int(1)
            return PolicyChange(Change.SET_OWNERS, cursor.many(cursor.key), threshold)
        case Change.CLOSE | Change.DELETE as kind:
            return PolicyChange(Change(kind))
        case Change.CLOSE_AT:
            return PolicyChange(Change.CLOSE_AT, value=cursor.maybe(lambda: cursor.int(8)))
        case Change.SET_RETENTION:
            max_age_ms = cursor.maybe(lambda: cursor.int(8))
            if cursor.int(1):
                raise Malformed("a retention by size, which this load never sends")
            return PolicyChange(Change.SET_RETENTION, value=max_age_ms)
        case Change.TRIM:
            return PolicyChange(Change.TRIM, value=cursor.int(8))
        case Change.SET_PLACEMENT:
            cursor.int(1), cursor.maybe(lambda: cursor.int(1)), cursor.many(cursor.blob)
            return PolicyChange(Change.SET_PLACEMENT)
        case other:
            raise Malformed(f"a change of kind {other}, which this load never sends")


def _read_first_policy(cursor: Cursor) -> FirstPolicy:
    start = cursor.at
    if cursor.int(1) != 0:
        raise Malformed("a founding policy, which this load never sends")
    network, _name, threshold = cursor.hash(), cursor.blob(), cursor.int(1)
    owners, changes = cursor.many(cursor.key), cursor.many(lambda: _read_change(cursor))
    return FirstPolicy(digest(2, cursor.data[start : cursor.at]), network, threshold, owners, changes)


def read_write(cursor: Cursor) -> Write:
    data, start = cursor.data, cursor.at
    ns, write_id = cursor.hash(), WriteId.read(cursor)
    gathered = data[cursor.at : cursor.at + 9] == b"\2" + u64(0x6761746865726564)
    (after, since), expect_seq = _read_order(cursor), cursor.maybe(lambda: cursor.int(8))
    action_at = cursor.at
    action: bytes | FirstPolicy | PolicyChange
    invitation, invitation_bytes, batch = None, b"\0", None
    if (kind := cursor.int(1)) == 0:
        if (form := cursor.int(1)) not in (0, 2):
            raise Malformed("a hash in place of a payload")
        batch = Batch.read(cursor) if form else None
        action = batch.payloads[0] if batch else cursor.blob()
        content, invitation_at = batch.content() if batch else payload_hash(action), cursor.at
        if cursor.int(1):
            invitation = Invitation.read(cursor)
            invitation_bytes = data[invitation_at : cursor.at]
    else:
        action = _read_first_policy(cursor) if kind == 1 else _read_change(cursor)
        content = digest(6, data[action_at : cursor.at])
    signers_at = cursor.at
    are_owners = cursor.int(1)
    shares = [(cursor.key(), cursor.take(64)) for _ in range(cursor.int(4) if are_owners else 1)]
    keys, signatures = [key for key, _ in shares], [signature for _, signature in shares]
    signer, author = (b"", b"\1") if are_owners else (keys[0], b"\0\0" + keys[0])
    signed = digest(4, ns, author, data[start + 32 : action_at], content, invitation_bytes)
    whole = digest(5, signed, data[signers_at : cursor.at])
    return Write(
        *(data[start : cursor.at], ns, write_id, after, expect_seq, action, invitation),
        *(content, signer, keys, signatures, signed, whole),
        batch=batch,
        gathered=gathered,
        since=since,
        part=batch.index if batch else 0,
    )


def sign(
    signers: Key | Sequence[Key],
    ns: bytes,
    write_id: WriteId,
    action: bytes,
    after: WriteId | None = None,
    expect_seq: int | None = None,
    since: int | None = None,
) -> Write:
    """A sequence of keys signs as owners do."""
    order = (b"" if since is None else b"\3" + u32(0) + u64(since)) + maybe(after.encode() if after else None)
    keys = [signers] if isinstance(signers, Key) else sorted(signers, key=lambda key: key.public)
    unsigned = b"".join(
        [
            *(ns, write_id.encode(), order),
            *(maybe(None if expect_seq is None else u64(expect_seq)), action),
            b"\0" if isinstance(signers, Key) else b"\1" + u32(len(keys)),
        ]
    )
    write = read_write(Cursor(unsigned + b"".join(b"\0" + key.public + bytes(64) for key in keys)))
    write.signatures = [key.sign(b"write", write.digest) for key in keys]
    write.raw = unsigned + b"".join(b"\0" + key.public + one for key, one in zip(keys, write.signatures, strict=True))
    write.hash = digest(5, write.digest, write.raw[len(unsigned) - (1 if isinstance(signers, Key) else 5) :])
    return write


def forge(write: Write, old: bytes, new: bytes) -> Write:
    """Replaces some of a write's bytes, and keeps its signature."""
    return replace(read_write(Cursor(write.raw.replace(old, new))), forged=True)


def data(payload: bytes, invitation: bytes | None = None) -> bytes:
    return b"\0\0" + blob(payload) + maybe(invitation)


def batch(key: Key, ns: bytes, write_id: WriteId, payloads: Sequence[bytes]) -> Batch:
    """With the salt that every client derives, so that a named one can be signed again."""
    timeless = replace(write_id, deadline=0) if len(write_id.unique) == 16 else write_id
    fingerprint = digest(7, b"\0\0", key.public, timeless.encode())[:16]
    return Batch(len(payloads), 0, digest(73, key.sign(b"salts", digest(74, ns, fingerprint))), payloads)


def allow_batches(allowed: bool) -> bytes:
    return bytes([2, Change.SET]) + u32(1) + bytes([15, allowed])


def first_policy(network: bytes, name: str, owners: Sequence[bytes], threshold: int = 1) -> bytes:
    return b"\0" + network + blob(name.encode()) + bytes([threshold]) + key_list(sorted(owners)) + u32(0)


def create(policy: bytes) -> bytes:
    return b"\1" + policy


def grant(role: Role, keys: Sequence[bytes]) -> bytes:
    return bytes([2, Change.GRANT, role]) + key_list(keys)


def revoke(key: bytes, grants_fall: bool = False) -> bytes:
    return bytes([2, Change.REVOKE]) + key_list([key]) + bytes([grants_fall])


def withdraw(roles: Sequence[Role], key: bytes) -> bytes:
    return bytes([2, Change.WITHDRAW]) + u32(len(roles)) + bytes(sorted(roles)) + key_list([key]) + maybe(None)


def trim(floor: int) -> bytes:
    return bytes([2, Change.TRIM]) + u64(floor)


def set_owners(threshold: int, keys: Sequence[bytes]) -> bytes:
    return bytes([2, Change.SET_OWNERS, threshold]) + key_list(sorted(keys))


def close_at(time: int) -> bytes:
    return bytes([2, Change.CLOSE_AT]) + maybe(u64(time))


def lot_rules(close_at: int, extend_ms: int, close_by: int, max_payload: int, writes_a_day: int, app: bytes) -> bytes:
    values = {2: u64(close_at), 9: u32(max_payload), 10: u64(writes_a_day) + u64(86_400_000)}
    values |= {12: u64(extend_ms), 13: u64(close_by), 14: app}
    return bytes([2, Change.SET]) + u32(len(values)) + b"".join(bytes([n]) + maybe(one) for n, one in values.items())


def retain(max_age_ms: int | None) -> bytes:
    return bytes([2, Change.SET_RETENTION]) + maybe(None if max_age_ms is None else u64(max_age_ms)) + maybe(None)


ALLOW_WITHDRAWALS = bytes([2, Change.SET]) + u32(1) + bytes([16, 1])
DELETE = bytes([2, Change.DELETE])
MAKE_PUBLIC = bytes([2, Change.SET_PUBLIC, 1])
MAKE_PRIVATE = bytes([2, Change.SET_PUBLIC, 0])
CLOSE = bytes([2, Change.CLOSE])
OWN_COMMITTEE = bytes([2, Change.SET_PLACEMENT, 1, 0]) + u32(0)
