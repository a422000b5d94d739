"""A network on paper, which writes an honest record unless a test makes it misbehave."""

import itertools

from witness import wire
from witness.judge import Verdict, judge
from witness.load.socket import Answer, attempt
from witness.proofs import Entry, Tree
from witness.record import Clock, Event, Floor, Founding, Head, Seen, Upgraded, Vouched, glimpse_of, logged
from witness.wire import Key, Role, Write, WriteId, blob, u32, u64

OWNER, ALICE, BOB, DESK, READER, STRANGER, *NODES = (Key(bytes([n]) * 32) for n in range(9))
EVERYTHING = b"\0\0"
"""The prefix of no bits."""
NODE_INFOS = b"".join(b"\0" + n.public + bytes(16) + blob(b"") + b"\0" + OWNER.public + blob(b"") * 3 for n in NODES)
SEATS = u32(3) + u32(0) + u32(1) + u32(2)
FOUNDING = b"\1\3\0\0" + u32(0) + u32(3) + NODE_INFOS + u32(1) + EVERYTHING + SEATS
NETWORK = wire.digest(2, FOUNDING)
POLICY = wire.first_policy(NETWORK, "auction", [OWNER.public])
NS = wire.digest(2, POLICY)
CHARTER = "00/0@0"


def certificate(root: bytes, signers: dict[int, Key], index: int = 1, generation: int = 0) -> bytes:
    statement = EVERYTHING + u64(generation) + u64(1) + u64(index) + root
    signed = wire.digest(10, NETWORK, statement)
    return statement + u32(len(signers)) + b"".join(u32(n) + k.sign(b"batch", signed) for n, k in signers.items())


class Paper:
    """A private namespace. Alice writes, Desk invites and Reader reads. Bob wrote entry 5, and was revoked at 6."""

    def __init__(self) -> None:
        self.events: list[Event] = [Founding(NETWORK.hex(), FOUNDING.hex()), Clock(0)]
        self.log: list[Entry] = []
        self.clock = itertools.count(1)
        self.save(self.sign(OWNER, wire.create(POLICY)))
        self.save(self.sign(OWNER, wire.grant(Role.WRITER, [ALICE.public, BOB.public])))
        self.save(self.sign(OWNER, wire.grant(Role.INVITER, [DESK.public])))
        self.save(self.sign(OWNER, wire.grant(Role.READER, [READER.public])))
        self.save(self.sign(BOB))
        self.save(self.sign(OWNER, wire.revoke(BOB.public)))

    def sign(
        self,
        key: Key | list[Key],
        action: bytes | None = None,
        name: str = "",
        after: WriteId | None = None,
        expect_seq: int | None = None,
        since: int | None = None,
    ) -> Write:
        number = next(self.clock)
        write_id = WriteId.named(name, 9000 + number) if name else WriteId(9000, u64(number))
        return wire.sign(key, NS, write_id, action or wire.data(u64(number)), after, expect_seq, since)

    def append(self, write: Write, time: int = 1000, parts: int | None = None) -> int:
        """Returns its first number. `parts` is how many of a batch's entries land."""
        first = len(self.log) + 1
        self.log += (Entry(seq, time, part) for seq, part in enumerate(write.parts()[:parts], first))
        return first

    def tell(self, write: Write, outcome: str, seq: int | None = None, reason: str = "", pipeline: str = "") -> None:
        told = attempt("socket", write, next(self.clock), Answer(outcome, reason, seq, CHARTER))
        self.events.append(told._replace(done=next(self.clock), pipeline=pipeline))

    def save(self, write: Write, time: int = 1000) -> Write:
        self.tell(write, "saved", self.append(write, time))
        return write

    def show(self, key: Key, *seqs: int, start: int = 1, pushed: bool = True, expires: int | None = None) -> None:
        entries, reader = [glimpse_of(self.log[seq - 1]) for seq in seqs], key.public.hex()
        asked = None if pushed else next(self.clock)
        self.events.append(Seen("http", NS.hex(), reader, reader, start, next(self.clock), entries, asked, expires))

    def head(self, size: int, root: bytes | None = None) -> None:
        tree = Tree()
        for entry in self.log[:size]:
            tree.append(entry.write.leaf(entry.seq, entry.time))
        asked, done = next(self.clock), next(self.clock)
        self.events.append(Head("socket", NS.hex(), asked, done, size, (root or tree.root()).hex(), CHARTER))

    def floor(self, seq: int, url: str = "a") -> None:
        self.events.append(Floor(NS.hex(), next(self.clock), next(self.clock), seq, url))

    def upgrade(self, *urls: str) -> None:
        self.events += (Upgraded(url, next(self.clock)) for url in urls)

    def vouch(self, root: bytes, certified: bytes, carried: str = "") -> None:
        self.events.append(Vouched(NS.hex(), root.hex(), certified.hex(), carried, 1))

    def verdict(self) -> Verdict:
        return judge([*self.events, *logged(NS, self.log)])

    def broken(self) -> set[str]:
        return {violation.promise for violation in self.verdict().violations}
