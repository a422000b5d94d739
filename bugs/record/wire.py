"""Writes, tokens and exports, encoded and decoded from docs/formats.md alone."""

from __future__ import annotations

import base64
import struct
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Any, NamedTuple, TypeVar

from ed25519 import Key

T = TypeVar("T")
READER, WRITER, INVITER, ADMIN, OWNER = range(5)
ROLES = ("reader", "writer", "inviter", "admin")
CHANGES = ("grant", "revoke", "set_public", "set_open", "set_owners", "set_recovery", "recover", "close",
           "close_at", "trim", "delete", "set_retention", "set_placement", "resume", "set", "grant_roles", "app_grant")  # fmt: skip
SETTINGS = {"public": "bool", "open": "bool", "close_at": "u64", "recovery": "hash", "max_age_ms": "u64", "max_bytes": "u64",
            "own_committee": "bool", "members": "u8", "sites": "list", "max_payload": "u32", "writes_per_key": "rate",
            "bytes_per_key": "rate", "extend_ms": "u64", "close_by": "u64", "app": "hash"}  # fmt: skip
WIDTHS = {"u8": 1, "u32": 4, "u64": 8}
V1 = 2**48
WRITE_LABEL = b"\x0ekeelway1 write"


class Owners(NamedTuple):
    threshold: int
    keys: tuple[bytes, ...]


class Action(NamedTuple):
    """`args` follow the order of docs/formats.md. A revocation's second is None for Stand, and 0 for Fall."""

    kind: str
    args: tuple[Any, ...] = ()


class WriteId(NamedTuple):
    named: bool
    deadline: int
    tail: bytes


class Invitation(NamedTuple):
    issuer: bytes
    may_read: bool
    expires: int
    signature: bytes
    app: bytes | None = None


Identity = tuple[bytes | None, int, bytes]


@dataclass(frozen=True, slots=True)
class Write:
    """A write without its payload. `hash` is None where the command line signed it, so its bytes are unknown."""

    ns: bytes
    id: WriteId
    after: WriteId | None
    expect_seq: int | None
    action: Action
    content: bytes
    invitation: Invitation | None
    together: bool
    signers: tuple[bytes, ...]
    signatures: tuple[bytes, ...]
    digest: bytes
    hash: bytes | None
    size: int
    length: int | None = None  # Of the payload.
    nonce: int | None = None  # Of an order of kind `Signing`.
    after_nonce: int | None = None
    since: int | None = None  # Of an order of kind `Since`. A resumption names the last entry that was not withheld.

    def identity(self, of: WriteId | None = None) -> Identity:
        named, deadline, tail = of or self.id
        return None if self.together else self.signers[0], 0 if named else deadline, tail

    def __str__(self) -> str:
        who = "+".join(key.hex()[:8] for key in self.signers)
        return f"{self.action.kind} by {who} id {self.id.tail.hex()[:12]} content {self.content.hex()[:8]}"


def h(domain: int, *parts: bytes) -> bytes:
    return sha256(bytes([domain]) + b"".join(parts)).digest()


def u64(n: int) -> bytes:
    return struct.pack("<Q", n)


def blob(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def many(items: Sequence[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


def maybe(value: T | None, encode: Callable[[T], bytes]) -> bytes:
    return b"\0" if value is None else b"\1" + encode(value)


def put_keys(keys: Sequence[bytes]) -> bytes:
    return many([b"\0" + key for key in keys])


def put_owners(owners: Owners) -> bytes:
    return bytes([owners.threshold]) + put_keys(owners.keys)


def put_id(write_id: WriteId) -> bytes:
    return bytes([write_id.named]) + u64(write_id.deadline) + write_id.tail


def put_invitation(it: Invitation) -> bytes:
    return (
        b"\0" + it.issuer + (b"\2" + it.app if it.app else b"") + bytes([it.may_read]) + u64(it.expires) + it.signature
    )


def settings(**fields: Any) -> Action:
    return Action("set", tuple((name, fields[name]) for name in SETTINGS if name in fields))


def put_setting(name: str, value: Any) -> bytes:
    match kind := SETTINGS[name]:
        case "bool":
            body = bytes([value])
        case "list":
            body = many([blob(site) for site in value])
        case "hash":
            body = maybe(value, bytes)
        case "rate":
            body = maybe(value, lambda rate: u64(rate[0]) + u64(rate[1]))
        case _:
            body = maybe(value, lambda n: n.to_bytes(WIDTHS[kind], "little"))
    return bytes([list(SETTINGS).index(name)]) + body


def printed(key: bytes) -> str:
    """Bech32m, as in BIP 350."""
    words, check = [int.from_bytes(key, "big") << 4 >> shift & 31 for shift in range(255, -1, -5)], 1
    for word in [3, 3, 0, ord("k") & 31, ord("w") & 31, *words, *[0] * 6]:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ word
        for bit, generator in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= generator * (top >> bit & 1)
    words += [(check ^ 0x2BC830A3) >> shift & 31 for shift in range(25, -1, -5)]
    return "kw1" + "".join("qpzry9x8gf2tvdw0s3jn54khce6mua7l"[word] for word in words)


def put_change(change: Action) -> bytes:
    match change:
        case ("grant", (role, keys)):
            body = bytes([role]) + put_keys(keys)
        case ("revoke", (keys, after)):
            body = put_keys(keys) + (b"\0" if after is None else b"\2" + u64(after) if after else b"\1")
        case ("set_public" | "set_open", (flag,)):
            body = bytes([flag])
        case ("set_owners" | "recover", (owners,)):
            body = put_owners(owners)
        case ("set_recovery", (commitment,)):
            body = maybe(commitment, bytes)
        case ("close_at" | "set_retention", values):
            body = b"".join(maybe(value, u64) for value in values)
        case ("trim", (floor,)):
            body = u64(floor)
        case ("set_placement", (own, members)):
            body = bytes([own]) + maybe(members, lambda n: bytes([n])) + many([])
        case ("resume", (era, is_open)):
            body = struct.pack("<I?", era, is_open)
        case ("set", fields):
            body = many([put_setting(*one) for one in fields])
        case ("grant_roles" | "app_grant", (roles, keys)):
            body = blob(bytes(roles)) + put_keys(keys)
        case _:
            body = b""
    return bytes([CHANGES.index(change.kind)]) + body


def put_first_policy(network: bytes, name: str, owners: Owners, changes: Sequence[Action]) -> bytes:
    return b"\0" + network + blob(name.encode()) + put_owners(owners) + many([put_change(c) for c in changes])


def payload_hash(payload: bytes) -> bytes:
    return h(3, blob(payload))


def name_of(text: str) -> bytes:
    return h(14, blob(text.encode()))[:16]


def commitment(owners: Owners) -> bytes:
    return h(13, put_owners(owners))


def invite(
    issuer: Key, ns: bytes, guest: bytes, may_read: bool, expires: int, version: int = 1, app: bytes | None = None
) -> Invitation:
    expires += version * V1
    digest = h(26 if app else 11, app or ns, b"\0", guest, bytes([may_read]), u64(expires))
    return Invitation(issuer.public, may_read, expires, issuer.sign(b"\x0ekeelway1 invit" + digest), app)


def token(key: Key, ns: bytes, expires: int) -> str:
    raw = b"\0" + key.public + u64(expires) + key.sign(b"\x0ekeelway1 token" + h(12, ns, u64(expires)))
    return base64.urlsafe_b64encode(raw).decode().rstrip("=")


def sign(
    ns: bytes,
    keys: Sequence[Key],
    together: bool,
    write_id: WriteId,
    what: bytes | Action,
    invitation: Invitation | None = None,
    after: WriteId | None = None,
    expect_seq: int | None = None,
    nonce: int | None = None,
    after_nonce: int | None = None,
) -> bytes:
    """Returns the encoded write. `what` is a payload, or a creation or change."""
    invited = maybe(invitation, put_invitation)
    if isinstance(what, bytes):
        action, content = b"\0\0" + blob(what) + invited, payload_hash(what)
    else:
        action = b"\1" + put_first_policy(*what.args) if what.kind == "create" else b"\2" + put_change(what)
        content = h(6, action)
    order = maybe(after, put_id)
    if nonce is not None:
        order = b"\2" + u64(nonce) + order + (maybe(after_nonce, u64) if after else b"")
    terms = put_id(write_id) + order + maybe(expect_seq, u64)
    digest = h(4, ns, b"\1" if together else b"\0\0" + keys[0].public, terms, content, invited)
    shares = sorted(b"\0" + key.public + key.sign(WRITE_LABEL + digest) for key in keys)
    return ns + terms + action + (b"\1" + many(shares) if together else b"\0" + shares[0])


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        self.at += count
        if self.at > len(self.data):
            raise ValueError("the bytes end early")
        return self.data[self.at - count : self.at]

    def int(self, size: int = 8) -> int:
        return int.from_bytes(self.take(size), "little")

    def blob(self) -> bytes:
        return self.take(self.int(4))

    def hash(self) -> bytes:
        return self.take(32)

    def key(self) -> bytes:
        return self.take(33)[1:]

    def many(self, item: Callable[[], T]) -> tuple[T, ...]:
        return tuple(item() for _ in range(self.int(4)))

    def maybe(self, item: Callable[[], T]) -> T | None:
        return item() if self.int(1) else None

    def owners(self) -> Owners:
        return Owners(self.int(1), self.many(self.key))

    def write_id(self) -> WriteId:
        named = bool(self.int(1))
        return WriteId(named, self.int(), self.take(16 if named else 8))

    def change(self) -> Action:
        kind = CHANGES[self.int(1)]
        args: tuple[Any, ...] = ()
        match kind:
            case "grant":
                args = self.int(1), self.many(self.key)
            case "revoke":
                keys, mode = self.many(self.key), self.int(1)
                args = keys, self.int() if mode == 2 else (None, 0)[mode]
            case "set_public" | "set_open":
                args = (bool(self.int(1)),)
            case "set_owners" | "recover":
                args = (self.owners(),)
            case "set_recovery":
                args = (self.maybe(self.hash),)
            case "close_at":
                args = (self.maybe(self.int),)
            case "trim":
                args = (self.int(),)
            case "set_retention":
                args = self.maybe(self.int), self.maybe(self.int)
            case "set_placement":
                args = bool(self.int(1)), self.maybe(lambda: self.int(1))
                self.many(self.blob)
            case "resume":
                args = self.int(4), bool(self.int(1))
            case "set":
                args = self.many(self.setting)
            case "grant_roles" | "app_grant":
                args = tuple(self.blob()), self.many(self.key)
        return Action(kind, args)

    def setting(self) -> tuple[str, Any]:
        match kind := SETTINGS[name := list(SETTINGS)[self.int(1)]]:
            case "bool":
                return name, bool(self.int(1))
            case "list":
                return name, self.many(self.blob)
            case "hash":
                return name, self.maybe(self.hash)
            case "rate":
                return name, self.maybe(lambda: (self.int(), self.int()))
        return name, self.maybe(lambda: self.int(WIDTHS[kind]))

    def invitation(self) -> Invitation:
        issuer, scope = self.key(), self.int(1)
        app, may_read = (self.hash(), self.int(1)) if scope == 2 else (None, scope)
        return Invitation(issuer, bool(may_read), self.int(), self.take(64), app)

    def order(self) -> tuple[int | None, WriteId | None, int | None, int | None]:
        if (kind := self.int(1)) < 2:
            return None, self.write_id() if kind else None, None, None
        if kind == 3:
            _era, since = self.int(4), self.int()
            return None, self.maybe(self.write_id), None, since
        return self.int(), *(self.maybe(lambda: (self.write_id(), self.maybe(self.int))) or (None, None)), None

    def write(self) -> Write:
        start = self.at
        ns, write_id, (nonce, after, after_nonce, since), expect_seq = (
            self.hash(),
            self.write_id(),
            self.order(),
            self.maybe(self.int),
        )
        terms, action_start, invitation = self.data[start + 32 : self.at], self.at, None
        variant, payload = self.int(1), None
        if variant == 0:
            action, content = Action("data"), self.hash() if self.int(1) else payload_hash(payload := self.blob())
            invitation = self.maybe(self.invitation)
        else:
            action = self.change() if variant == 2 else self.creation()
            content = h(6, self.data[action_start : self.at])
        signers_start, together = self.at, bool(self.int(1))
        shares = [(self.key(), self.take(64)) for _ in range(self.int(4) if together else 1)]
        author = b"\1" if together else b"\0\0" + shares[0][0]
        digest = h(4, ns, author, terms, content, maybe(invitation, put_invitation))
        signers, signatures = zip(*shares, strict=True)
        whole = h(5, digest, self.data[signers_start : self.at])
        return Write(ns, write_id, after, expect_seq, action, content, invitation, together, signers, signatures,
                     digest, whole, self.at - start, None if payload is None else len(payload), nonce, after_nonce,
                     since)  # fmt: skip

    def creation(self) -> Action:
        return Action("create", (self.take(33)[1:], self.blob().decode(), self.owners(), self.many(self.change)))


def redemption_hash(write: Write) -> bytes:
    key = b"\0" + write.signers[0]
    digest = h(4, write.ns, b"\0" + key, bytes(19), bytes(32), maybe(write.invitation, put_invitation))
    return h(5, digest, b"\0" + key + bytes(64))


class Entry(NamedTuple):
    seq: int
    time: int
    write: Write


@dataclass
class Export:
    size: int
    root: bytes
    first: int
    left: tuple[bytes, ...]
    entries: list[Entry]
    redemptions: dict[int, Entry] = field(default_factory=dict)


def read_export(data: bytes) -> Export:
    file, export = Reader(data), Export(0, b"", 0, (), [])
    file.take(10)
    while file.at < len(data):
        record = Reader(file.blob())
        match record.int(1):
            case 2:
                record.hash()
                export.size, export.root, export.first = record.int(), record.hash(), Reader(record.data[-8:]).int()
            case 3:
                for entry in [Entry(record.int(), record.int(), record.write()) for _ in range(record.int(4))]:
                    if entry.write.invitation and entry.write.invitation.expires >= V1:
                        export.redemptions[entry.seq] = entry
                    else:
                        export.entries.append(entry)
            case 4:
                seq, left = record.int(), record.many(record.hash)
                if seq + 1 == export.first:
                    export.left = left
                for _ in range(record.int(4)):
                    time, count, writes = record.int(), record.int(4), Reader(record.blob())
                    export.entries += [Entry(seq + 1 + i, time, writes.write()) for i in range(count)]
                    seq += count
    return export


def prefix(ns: str, bits: int) -> str:
    kept = int(ns, 16) >> (256 - bits) << (256 - bits)
    return f"{kept:064x}"[: (bits + 7) // 8 * 2] + f"/{bits}"


def covers(committee: str, ns: str) -> bool:
    bits = int(committee.split("/")[1])
    return not bits or prefix(ns, bits) == committee
