"""A cursor that waits for a time must mean the same to every reader that accepts it.

Promises: a place keeps its time until an entry reaches it (`Read::since`), and `diverged` means another history.

A job reads from a time an hour ahead, with a cursor file. A bid comes. One copy of the file is then resumed with
--archive, which must give nothing or refuse it. Another is resumed by 0.6.0, which must not say that the log differs.
With --control the job starts at `next`, so that both must give the bid.

Cause: `Cursor::waiting_for` in crates/protocol/src/cursor.rs keeps the time in the root's place, which 0.6.0 compares as
a root. `Joined::open` in crates/archive/src/joined.rs drops that time in silence.
"""

from datetime import datetime, timedelta, timezone

from connectorskit import *

OLD = os.environ.get("KEELWAY_0_6_BIN") or setup_failed("set KEELWAY_0_6_BIN")

with Network() as net:
    net.create("lot")
    net.ok("archive", "lot", "--to", "vault")
    at = (datetime.now(timezone.utc) + timedelta(hours=1)).strftime("%Y-%m-%dT%H:%M:%SZ")
    net.ok("pipe", "lot", "--from", "next" if CONTROL else at, "--cursor", "place", "--exec", "true")
    net.ok("write", "lot", "early")
    shutil.copy(net.home / "place", net.home / "copy")
    net.text("pipe", "lot", "--archive", "vault", "--cursor", "place", "--exec", "cat >>out")
    got, job = data_in(net.home / "out"), [OLD, "pipe", "lot", "--cursor", "copy", "--exec", "true"]
    old = subprocess.run(job, env=net.env, cwd=net.home, capture_output=True, text=True)
finish(
    got != ["early"] * CONTROL or old.returncode == 6,
    f"with the archive the job got {got}, and 0.6.0 exits {old.returncode}: {old.stderr.strip()}",
)
