"""One trial of the auction over several machines. `trial.py` is the command."""

from typing import Any

Json = dict[str, Any]


class Failure(Exception):
    """Ends the trial on every machine. Its text names the cause."""


WARM_UP_S = 3
