"""Small files that survive a power cut: the bytes are synced, and then the name."""

import fcntl
import os
import re
import stat
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from ._native import Places

# As many as Linux follows.
_MAX_LINKS = 40
_SHARED = stat.S_ISVTX | stat.S_IWOTH
# The files that are locked, each with its thread.
_held: set[tuple[int, Path]] = set()


def create_secret(path: str | os.PathLike[str], text: str) -> None:
    """Writes a new file that only this user can read. It never replaces one."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
        print(text, file=file, flush=True)
        os.fsync(file.fileno())
    _sync_name(Path(path))


def replace_cursor(path: str | os.PathLike[str], cursor: str) -> None:
    """Swaps a file for a new one, unless it holds something else than a cursor. The places of other
    namespaces are kept, and a link stays a link."""
    path = _target(Path(path))
    with _locked(path), path.open("rb") as old:
        first = old.readline()
        Places(first, f"{path} is not replaced, since it holds no cursor")
        places = _by_namespace((first + old.read()).decode(errors="replace")) | _by_namespace(cursor)
        _replace(path, "\n".join(places.values()))


def _target(path: Path) -> Path:
    """Where any links lead. It refuses one that Linux's `fs.protected_symlinks` would."""
    for _ in range(_MAX_LINKS):
        if not path.is_symlink():
            break
        folder = path.parent.stat()
        if folder.st_mode & _SHARED == _SHARED and path.lstat().st_uid not in (os.geteuid(), folder.st_uid):
            raise PermissionError(
                f"{path} is another user's link, in a folder that anybody can write to: pick another path"
            )
        path = path.parent / path.readlink()
    return path.parent.resolve() / path.name


@contextmanager
def _locked(path: Path) -> Iterator[None]:
    """Keeps other threads and processes from the file, which is made empty if there is none."""
    holder = threading.get_ident(), path
    if holder in _held:
        # A signal's handler has interrupted this thread's own save, and would wait for ever.
        yield
        return
    try:
        _held.add(holder)
        while True:
            with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "rb") as file:
                try:
                    with suppress(OSError):  # Some file systems have no locks.
                        fcntl.flock(file, fcntl.LOCK_EX)
                    # The last holder may have put another file in its place.
                    if os.path.samestat(os.fstat(file.fileno()), path.stat()):
                        yield
                        return
                finally:
                    # Closing would not do, if a child has been forked meanwhile.
                    with suppress(OSError):
                        fcntl.flock(file, fcntl.LOCK_UN)
    finally:
        _held.discard(holder)


def _replace(path: Path, text: str) -> None:
    with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
        try:
            print(text, file=file, flush=True)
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
