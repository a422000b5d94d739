"""Judges an app's data against the tickets that it had."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from .namespace import CLOCK_STEP_MS, Namespace


def judge_tickets(namespace: Namespace, counts: Counter[str]) -> Iterator[tuple[str, str]]:
    """A withdrawal and a renewal take time to reach a leader, so the load only waits for those."""
    tickets = sorted(namespace.history.tickets, key=lambda ticket: ticket.at)
    counts["tickets renewed"] += sum(not ticket.is_withdrawal for ticket in tickets[1:])
    for attempt in namespace.history.attempts if tickets else ():
        known = [ticket for ticket in tickets if ticket.at < attempt.done]
        lapses = [inf if ticket.writes_until is None else ticket.writes_until for ticket in known]
        if attempt.reason == "ticket_lapsed":
            has_come = min(lapses, default=inf) < namespace.wall_ms(attempt.done) + CLOCK_STEP_MS
            if not (has_come or any(ticket.is_withdrawal for ticket in known)):
                yield "true-reasons", f"no ticket had lapsed or been withdrawn: {attempt}"
        if max(lapses, default=inf) + CLOCK_STEP_MS < namespace.wall_ms(attempt.sent):
            counts["writes sent after their ticket had lapsed"] += 1
            entry = namespace.entry(attempt.seq) if attempt.outcome == "saved" else None
            is_data = entry and isinstance(entry.write.action, bytes)
            if entry and is_data and namespace.first_sent(entry.seq) == attempt.sent:
                yield "lapsed-tickets", f"data was saved after the ticket had lapsed: {attempt}"
