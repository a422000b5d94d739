"""Small files that survive a power cut: the bytes are synced, and then the name."""

import os
import re
import tempfile
from pathlib import Path

from ._native import Places


def create_secret(path: str | os.PathLike[str], text: str) -> None:
    """Writes a new file that only this user can read. It never replaces one."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        print(text, file=file, flush=True)
        os.fsync(file.fileno())
    _sync_name(Path(path))


def replace_cursor(path: str | os.PathLike[str], cursor: str) -> None:
    """Swaps a file for a new one, unless it holds something else than a cursor. The places of other
    namespaces are kept, and a link stays a link."""
    path = Path(path).resolve()
    places: dict[str, str] = {}
    if path.exists():
        with path.open("rb") as old:
            first = old.readline()
            Places(first, f"{path} is not replaced, since it holds no cursor")
            places = _by_namespace((first + old.read()).decode(errors="replace"))
    places |= _by_namespace(cursor)
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
        try:
            print("\n".join(places.values()), file=file, flush=True)
            os.fsync(file.fileno())
            os.replace(file.name, path)
        except BaseException:
            Path(file.name).unlink(missing_ok=True)
            raise
    _sync_name(path)


def _by_namespace(cursor: str) -> dict[str, str]:
    return {place[1].lower(): place[0] for place in re.finditer(r"([0-9a-fA-F]{64}):\S+", cursor)}


def _sync_name(path: Path) -> None:
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
