"""What can go wrong. Each exception keeps its values in `args`, so it survives pickling."""

from typing import NamedTuple


class KeelwayError(Exception):
    def __str__(self) -> str:
        return str(self.args[0]) if self.args else ""


class ConnectFailed(KeelwayError, ConnectionError):
    """No node of the network answered within the time-out."""


class Closed(KeelwayError):
    """The client has been closed."""


class WriteError(KeelwayError):
    """A write is not known to be saved.

    `reason` is a stable code such as "revoked". Writing the same data with `id=error.id` retries the
    same write, so it cannot land twice. `id` is None if the write was never signed or sent.

    After a call on a whole app, `ns` is the ID of the namespace that failed. That call is simply repeated.
    """

    ns: str | None = None

    def __init__(self, message: str, reason: str, id: str | None) -> None:
        super().__init__(message, reason, id)
        self.reason = reason
        self.id = id


class Refused(WriteError):
    """The write is not in the log and never will be."""


class NotYet(WriteError):
    """The write was turned away now. A copy could still land before its deadline. If its key is over a rate,
    `retry_after` is the seconds to wait."""

    def __init__(self, message: str, reason: str, id: str | None, retry_after: float | None = None) -> None:
        super().__init__(message, reason, id)
        self.retry_after = retry_after


class Unknown(WriteError):
    """No answer that can be trusted came in time. The write may have been saved."""


class ReadError(KeelwayError):
    """A read ended early. `ns` is the ID of its namespace."""

    ns: str


class NotFound(ReadError):
    """There is no such namespace."""


class NotReader(ReadError):
    """The namespace is private and the key may not read it, or the token has expired."""


class Foreign(NotReader):
    """No owner of the app's catalog listed the namespace. Only a reader of an app gets this."""


class Outdated(ReadError):
    """This client is too old for what the namespace now uses."""


class Held(ReadError):
    """A worker has rejected entry `seq` on every try, and its namespace waits there."""

    def __init__(self, message: str, seq: int) -> None:
        super().__init__(message, seq)
        self.seq = seq


class ReadTimeout(ReadError, TimeoutError):
    """No certified answer came in time."""


class Trimmed(ReadError):
    """The entries below `floor` are gone."""

    def __init__(self, message: str, floor: int) -> None:
        super().__init__(message, floor)
        self.floor = floor


class Deleted(ReadError):
    """The namespace was deleted by entry `at`."""

    def __init__(self, message: str, at: int) -> None:
        super().__init__(message, at)
        self.at = at


class ProofFailed(ReadError):
    """The history is not the one seen before. `evidence` of a fork is a file for `keelway verify`."""

    def __init__(self, message: str, evidence: bytes | None) -> None:
        super().__init__(message, evidence)
        self.evidence = evidence


class Frozen(ReadError):
    """The namespace was recovered in `era`, and only its owners may read it until they resume it."""

    def __init__(self, message: str, era: int) -> None:
        super().__init__(message, era)
        self.era = era


class Decree(NamedTuple):
    """The stewards' decision to recover: the era that it began, and the keys of the nodes that were lost."""

    era: int
    lost: list[str]


class Diverged(ProofFailed):
    """A recovery has lost entries that this reader saw. It had come to `at`, and only those up to `kept`
    remain. Undo the others, and read on with `resume=error.cursor`."""

    def __init__(self, message: str, at: int, kept: int, cursor: str, decree: tuple[int, list[str]]) -> None:
        super().__init__(message, None)
        self.args = (message, at, kept, cursor, decree)
        self.at = at
        self.kept = kept
        self.cursor = cursor
        self.decree = Decree(*decree)
