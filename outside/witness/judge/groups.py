"""Judges what a group's workers did with a log that they have read to its end."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from ..record import Worked, glimpse_of
from .namespace import Namespace

TRIES = 2
"""How often the load's workers try an entry by itself."""


def judge_group(namespace: Namespace, counts: Counter[str]) -> Iterator[tuple[str, str]]:
    if not namespace.history.worked:
        return
    times: dict[str, Counter[int]] = defaultdict(Counter)
    for worked in namespace.history.worked:
        for got in worked.entries:
            times[worked.how][got[0]] += 1
            if not (entry := namespace.entry(got[0])) or tuple(got) != glimpse_of(entry):
                yield "same-for-all", f"a group has {got} as {worked.how}, which is not in the final log"
    taken, rejected, letters = times["taken"], times["rejected"], times["letter"]
    counts.update({"entries that workers took": len(taken), "dead letters": len(letters)})
    counts["entries both taken and dead-lettered"] += len(taken.keys() & letters.keys())
    yield from _judge_taken_letters(namespace.history.worked, letters)
    for entry in namespace.log:
        if not taken[entry.seq] and not letters[entry.seq]:
            yield "dead-letters", f"entry {entry.seq} was passed over with no letter"
        elif letters[entry.seq] > 1:
            yield "dead-letters", f"entry {entry.seq} has {letters[entry.seq]} letters"
        elif letters[entry.seq] and rejected[entry.seq] < TRIES:
            yield "dead-letters", f"entry {entry.seq} has a letter after {rejected[entry.seq]} tries"


def _judge_taken_letters(worked: Sequence[Worked], letters: Counter[int]) -> Iterator[tuple[str, str]]:
    """A sink may have taken a letter's entry only if its claim ended with that batch, and a later one rejected it."""
    last_batches = {one.fence: at for at, one in enumerate(worked) if one.how != "letter"}
    last_rejections: dict[int, int] = defaultdict(int)
    for one in worked:
        for seq, *_ in one.entries if one.how == "rejected" else ():
            last_rejections[seq] = max(last_rejections[seq], one.fence)
    for at, one in enumerate(worked):
        for seq, *_ in one.entries if one.how == "taken" else ():
            if letters[seq] and (last_batches[one.fence] != at or last_rejections[seq] <= one.fence):
                yield "dead-letters", f"entry {seq} has a letter, and was taken under fence {one.fence}"
