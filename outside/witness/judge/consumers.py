"""Judges what the workers of a group were given, and where other reads started."""

from collections.abc import Iterator

from .namespace import Namespace


def judge_consumers(namespace: Namespace) -> Iterator[tuple[str, str]]:
    yield from _group(namespace)
    for seen in namespace.history.seen:
        first = namespace.entry(seen.entries[0][0]) if seen.entries else None
        before = first and namespace.entry(first.seq - 1)
        if first and seen.via == "latest" and not isinstance(first.write.action, bytes):
            yield "right-start", f"a watcher of the latest data got the change at {first.seq}"
        if first and before and seen.via == "time" and before.time >= first.time:
            yield "right-start", f"a read from the time of entry {first.seq} missed the one before it"


def _group(namespace: Namespace) -> Iterator[tuple[str, str]]:
    """In the order of the fences, no entry is left out, and only a batch that was in hand comes again."""
    batches = [(int(seen.stream.split()[0]), seen) for seen in namespace.history.seen if seen.via == "group"]
    holders: dict[int, str] = {}
    in_hand, handled = 1, 0
    for fence, seen in sorted(batches, key=lambda batch: (batch[0], batch[1].done)):
        first, last = seen.entries[0][0], seen.entries[-1][0]
        if holders.setdefault(fence, seen.stream) != seen.stream:
            yield "groups", f"two workers had fence {fence}"
        if not in_hand <= first <= handled + 1:
            yield "groups", f"fence {fence} went on at {first}, where {in_hand} to {handled + 1} was due"
        in_hand, handled = first, max(handled, last)
