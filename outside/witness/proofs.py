"""Trees, certificates, charters and pages, as docs/formats.md defines them."""

import hashlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from .wire import Cursor, Malformed, Write, digest, holds, read_write, u64


class Tree:
    """The right edge of a namespace's tree."""

    def __init__(self, size: int = 0, hashes: Iterable[bytes] = ()) -> None:
        self.size = size
        self.hashes = list(hashes)

    def append(self, root: bytes, leaves: int = 1) -> None:
        carry = self.size // leaves
        while carry & 1:
            root = digest(1, self.hashes.pop(), root)
            carry >>= 1
        self.hashes.append(root)
        self.size += leaves

    def root(self) -> bytes:
        if not self.hashes:
            return hashlib.sha256().digest()
        root = self.hashes[-1]
        for left in reversed(self.hashes[:-1]):
            root = digest(1, left, root)
        return root


def subtree_sizes(start: int, end: int) -> Iterator[int]:
    while start < end:
        size = 1 << ((end - start).bit_length() - 1)
        size = min(size, start & -start) if start else size
        yield size
        start += size


def read_proof(cursor: Cursor, leaves: dict[int, bytes]) -> bytes:
    """The root to which a proof leads from these leaves, by position."""
    width, siblings = cursor.int(4), cursor.many(cursor.hash)[::-1]
    if not leaves or max(leaves) >= width:
        raise Malformed("a proof's positions are outside its batch")
    try:
        while width > 1:
            above = {}
            for at, known in sorted(leaves.items()):
                if at % 2 == 0 and at == width - 1:
                    above[at // 2] = known
                elif at % 2 == 0:
                    above[at // 2] = digest(1, known, leaves.get(at + 1) or siblings.pop())
                elif at - 1 not in leaves:
                    above[at // 2] = digest(1, siblings.pop(), known)
            leaves, width = above, (width + 1) // 2
    except IndexError:
        raise Malformed("a proof lacks siblings") from None
    if siblings:
        raise Malformed("a proof has siblings left over")
    return leaves[0]


def read_prefix(cursor: Cursor) -> str:
    """A prefix, as its bits."""
    count = cursor.int(2)
    return bits(cursor.take((count + 7) // 8))[:count]


def bits(data: bytes) -> str:
    return f"{int.from_bytes(data):0{len(data) * 8}b}"


def prefix_text(prefix: str) -> str:
    """The form that the admin port takes, such as `a8/5`."""
    size = max(1, (len(prefix) + 7) // 8)
    return f"{int(prefix.ljust(size * 8, '0'), 2).to_bytes(size).hex()}/{len(prefix)}"


@dataclass(frozen=True, slots=True)
class Certificate:
    raw: bytes
    statement: bytes
    committee: str
    generation: int
    index: int
    root: bytes
    signatures: list[tuple[int, bytes]]

    @staticmethod
    def read(cursor: Cursor) -> "Certificate":
        start = cursor.at
        committee, generation, _term = read_prefix(cursor), cursor.int(8), cursor.int(8)
        index, root = cursor.int(8), cursor.hash()
        statement = cursor.data[start : cursor.at]
        signatures = cursor.many(lambda: (cursor.int(4), cursor.take(64)))
        raw = cursor.data[start : cursor.at]
        return Certificate(raw, statement, committee, generation, index, root, signatures)


@dataclass(frozen=True, slots=True)
class Charter:
    committee: str
    generation: int
    members: dict[int, bytes]
    """Each member's node key and disk ID, by its number."""
    outgoing: dict[int, bytes]

    def nodes(self) -> list[str]:
        return [member[:32].hex() for member in self.members.values()]


def charter_name(of: Charter | Certificate) -> str:
    return f"{prefix_text(of.committee)}@{of.generation}"


@dataclass(frozen=True, slots=True)
class Handover:
    raw: bytes
    charter: Charter
    root: bytes
    certificate: Certificate

    @staticmethod
    def read(cursor: Cursor) -> "Handover":
        def members() -> dict[int, bytes]:
            return dict(cursor.many(lambda: (cursor.int(4), cursor.key() + cursor.take(16))))

        start = cursor.at
        charter = Charter(read_prefix(cursor), cursor.int(8), members(), members())
        leaf = digest(9, b"\2", cursor.data[start : cursor.at])
        root, certificate = read_proof(cursor, {cursor.int(4): leaf}), Certificate.read(cursor)
        return Handover(cursor.data[start : cursor.at], charter, root, certificate)


def read_node(cursor: Cursor) -> bytes:
    """A `NodeInfo`'s key and disk ID."""
    member = cursor.key() + cursor.take(16)
    cursor.blob(), cursor.key(), cursor.blob(), cursor.blob(), cursor.blob()
    return member


def read_founding(cursor: Cursor) -> tuple[bytes, list[Charter]]:
    """A founding policy's bytes, and the first committees."""
    start = cursor.at
    if cursor.int(1) != 1:
        raise Malformed("not a founding policy")
    cursor.take(3), cursor.many(lambda: (cursor.key(), cursor.blob()))
    nodes = cursor.many(lambda: read_node(cursor))
    committees = cursor.many(lambda: (read_prefix(cursor), cursor.many(lambda: cursor.int(4))))
    charters = [Charter(p, 0, {i: nodes[s] for i, s in enumerate(seats)}, {}) for p, seats in committees]
    cursor.at = len(cursor.data)  # The rest counts only toward the hash. It is asked for on its own.
    return cursor.data[start:], charters


class Directory:
    """Every charter that follows from the founding policy by sound handovers."""

    def __init__(self, founding: bytes) -> None:
        self.network = digest(2, founding)
        self.charters = {(c.committee, 0): c for c in read_founding(Cursor(founding))[1]}

    def fault_in(self, certificate: Certificate, root: bytes, under: Charter | None = None) -> str | None:
        """Why the certificate does not show a majority's word for this root, if it does not."""
        charter = under or self.charters.get((certificate.committee, certificate.generation))
        if charter is None:
            return f"no handover leads to {charter_name(certificate)}"
        if root != certificate.root:
            return "the proof does not lead to the certified root"
        signed, signers = digest(10, self.network, certificate.statement), set[int]()
        for number, signature in certificate.signatures:
            member = charter.members.get(number) or charter.outgoing.get(number)
            if member is None or not holds(member[:32], b"batch", signed, signature):
                return f"member {number}'s signature does not hold"
            if signers and number <= max(signers):
                return "the signers do not ascend"
            signers.add(number)
        for side in (charter.members, charter.outgoing):
            if side and 2 * len(signers & side.keys()) <= len(side):
                return "the signers are not a majority"
        return None

    def learn(self, handover: Handover) -> str | None:
        """Adds the charter, or says why not."""
        new, certificate = handover.charter, handover.certificate
        names = (certificate.committee, certificate.generation)
        if new.generation == 0:
            signer = self.charters.get(names)
            follows = bool(signer and not signer.outgoing and signer.members == new.members)
            follows &= new.committee.startswith(certificate.committee) and not new.outgoing
        else:
            signer, old = new, self.charters.get((new.committee, new.generation - 1))
            follows = old is not None and names == (new.committee, new.generation)
            if old and old.outgoing:
                follows &= new.members == old.members and not new.outgoing
            elif old:
                follows &= new.outgoing == old.members
        if not follows:
            return f"{charter_name(new)} does not follow from a known charter"
        if fault := self.fault_in(certificate, handover.root, signer):
            return fault
        if self.charters.setdefault((new.committee, new.generation), new) != new:
            return f"two charters for {charter_name(new)}"
        return None


@dataclass(frozen=True, slots=True)
class Entry:
    seq: int
    time: int
    write: Write

    def span(self) -> tuple[int, int] | None:
        """Its atomic batch's first and last numbers. Readers are told of none for a gathered write."""
        first, batch = self.seq - self.write.part, self.write.batch
        return (first, first + batch.count - 1) if batch and not self.write.gathered else None


@dataclass(frozen=True, slots=True)
class PolicyPage:
    entries: list[Entry]
    head: "Page"

    @staticmethod
    def read(cursor: Cursor) -> "PolicyPage":
        """The entries are the node's word, until the judge finds that they lead to the head."""
        entries, _more = cursor.many(lambda: Entry(cursor.int(8), cursor.int(8), read_write(cursor))), cursor.int(1)
        return PolicyPage(entries, Page.read_head(cursor, []))


@dataclass(frozen=True, slots=True)
class Page:
    entries: list[Entry]
    ns: bytes
    size: int
    tree_root: bytes
    batch_root: bytes
    certificate: Certificate

    @staticmethod
    def read(cursor: Cursor) -> "Page":
        """Raises unless the entries lead to the head. The certificate is left to a `Directory`."""
        tree, entries = Tree(cursor.int(8), cursor.many(cursor.hash)), list[Entry]()
        for _ in range(cursor.int(4)):
            time, count, writes = cursor.int(8), cursor.int(4), Cursor(cursor.blob())
            end = tree.size + count
            while tree.size < end:
                if (write := read_write(writes)).part and entries:
                    raise Malformed("a batch begins in its middle, after a page's first entry")
                for part in write.parts():
                    entries.append(Entry(tree.size + 1, time, part))
                    tree.append(part.leaf(tree.size + 1, time))
            if tree.size != end:
                raise Malformed("a run ends inside a batch")
        right, page = cursor.many(cursor.hash), Page.read_head(cursor, entries)
        for subtree, leaves in zip(right, subtree_sizes(tree.size, page.size), strict=False):
            tree.append(subtree, leaves)
        if (tree.size, tree.root()) != (page.size, page.tree_root):
            raise Malformed("a page's entries do not lead to its head")
        return page

    @staticmethod
    def read_head(cursor: Cursor, entries: list[Entry]) -> "Page":
        ns, size, root, rest = cursor.hash(), cursor.int(8), cursor.hash(), cursor.take(40)
        batch_root = read_proof(cursor, {cursor.int(4): digest(9, b"\0", ns, u64(size), root, rest)})
        return Page(entries, ns, size, root, batch_root, Certificate.read(cursor))
