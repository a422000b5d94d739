"""Judges what one group has made of an app's orders: its rows, in the order of their arrival, and its dead letters."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple


class Order(NamedTuple):
    lot: str
    seq: int
    data: str | None
    """None in the row of a close."""


@dataclass(frozen=True)
class Books:
    lots: list[str]
    good: set[Order]
    bad: set[Order]
    rows: list[Order]
    letters: list[Order]


def judge(books: Books) -> Iterator[str]:
    rows, letters = Counter(row for row in books.rows if row.data is not None), Counter(books.letters)
    for order in sorted(books.good | books.bad | rows.keys() | letters.keys(), key=lambda order: order[:2]):
        due = int(order in books.good), int(order in books.bad)
        if (rows[order], letters[order]) != due:
            kind = {(1, 0): "good", (0, 1): "bad", (0, 0): "never saved"}[due]
            yield f"{order.lot}:{order.seq} is {kind}, and has {rows[order]} rows and {letters[order]} letters"
    by_lot, last = defaultdict(list), Counter()
    for row in books.rows:
        by_lot[row.lot].append(row)
    for order in books.good | books.bad:
        last[order.lot] = max(last[order.lot], order.seq)
    for lot in books.lots:
        numbers = [row.seq for row in by_lot[lot] if row.data is not None]
        closes = [row for row in by_lot[lot] if row.data is None]
        if numbers != sorted(numbers):
            yield f"the orders of {lot} were booked out of order"
        if len(closes) != 1:
            yield f"{lot} has {len(closes)} closes"
        elif closes[0] != by_lot[lot][-1] or closes[0].seq < last[lot]:
            yield f"the close of {lot} came before its last order"


def missed_plants(books: Books) -> list[str]:
    """Plants each kind of fault in sound books, and names those that the judge does not find."""
    order = next(row for row in books.rows if row.data is not None)
    close = next(row for row in books.rows if row.lot == order.lot and row.data is None)

    def without(row: Order) -> list[Order]:
        return [other for other in books.rows if other != row]

    plants = {
        "a lost row": replace(books, rows=without(order)),
        "a doubled row": replace(books, rows=[order, *books.rows]),
        "a letter for a good order": replace(books, rows=without(order), letters=[order, *books.letters]),
        "a row and a letter": replace(books, letters=[order, *books.letters]),
        "a lost letter": replace(books, letters=books.letters[1:]),
        "a doubled letter": replace(books, letters=books.letters[:1] + books.letters),
        "a lost close": replace(books, rows=without(close)),
        "an early close": replace(books, rows=[close, *without(close)]),
    }
    return [name for name, planted in plants.items() if not any(judge(planted))]
