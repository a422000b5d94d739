"""Evidence that followers answered clients, taken from the certificates alone.

A member makes one certificate for a batch, from the first majority of signatures that it has. So where answers from one
batch came under two certificates, at least one of them came from a follower.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from ..proofs import Certificate
from ..record import Vouched
from ..wire import Cursor
from .namespace import History

BUSY_WRITES_PER_S = 2000
"""Above this rate, a committee's gateways send their writes through its followers."""
BUSY_BATCHES = "batches with receipts in a busy second"
BY_FOLLOWERS = {
    "receipts": "batches with receipts from a follower in a busy second",
    "live": "batches with live pages from a follower",
    "range": "batches with ranges from a follower",
}


def count_paths(vouched: Iterable[Vouched], histories: Mapping[str, History]) -> Counter[str]:
    rates = Counter((ns, entry.time // 1000) for ns, history in histories.items() for entry in history.logged)
    certificates: dict[tuple[str, bytes], set[str]] = defaultdict(set)
    for one in vouched:
        if one.carried in BY_FOLLOWERS and (one.carried != "receipts" or rates[one.ns, one.second] > BUSY_WRITES_PER_S):
            statement = Certificate.read(Cursor(bytes.fromhex(one.certificate))).statement
            certificates[one.carried, statement].add(one.certificate)
    counts = Counter(BY_FOLLOWERS[carried] for (carried, _), made in certificates.items() if len(made) > 1)
    counts["writes in a namespace's busiest second"] = max(rates.values(), default=0)
    counts[BUSY_BATCHES] = sum(carried == "receipts" for carried, _ in certificates)
    return counts
