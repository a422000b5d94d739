"""The arguments that calls on a namespace and calls on an app share."""

from collections.abc import Iterable
from collections.abc import Set as AbstractSet
from typing import Literal, TypeAlias

Role: TypeAlias = Literal["reader", "writer", "inviter", "admin"]
EVERY_ROLE: tuple[Role, ...] = ("reader", "writer", "inviter", "admin")


def many(values: str | Iterable[str]) -> list[str]:
    """A set is sorted, so that a named change has the same bytes in the process that retries it."""
    if isinstance(values, str):
        return [values]
    return sorted(values) if isinstance(values, AbstractSet) else list(values)


def owners_of(owners: str | Iterable[str], threshold: int | None) -> tuple[list[str], int]:
    if len(keys := many(owners)) > 1 and threshold is None:
        raise ValueError("say how many of the owners must sign: give `threshold`")
    return keys, 1 if threshold is None else threshold


def batch_of(payloads: Iterable[bytes | str]) -> list[bytes | str]:
    """A lone string would otherwise become an entry for each letter."""
    if isinstance(payloads, (str, bytes)):
        raise TypeError("a batch is a list of payloads: for one payload, use write")
    return list(payloads)
