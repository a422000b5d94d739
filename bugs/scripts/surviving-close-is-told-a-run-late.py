"""After a recovery, the first worker that reads a closed lot must tell its close again.

Promises: `closed` comes "again after a recovery", and a worker without --follow ends once it has dealt with everything
from before its start (docs/groups.md, G23 and G5).

A lot closes, and PostgreSQL is told. The network is recovered, and nothing is lost. A worker then books the lot's `resume`
and exits 0 with no second notice. The notice comes only at some later start or takeover, though nothing has changed. With
--control the worker has run once more.

Cause: `AppReader::part` in crates/client/src/app_reader.rs asks `notes::is_told` once, of the stored place, which is still
of the old era. The part keeps `Close::Done` when its read enters the new one, so `Close::see` ignores the `Resume`.
"""

from connectorskit import *

with Network() as net, Postgres() as database:
    lots(net, "lot")
    work = ("pipe", "--app", "house", "--group", "books", "--closes", "--to", database.url)
    net.ok("write", "lot", "order")
    net.ok("ns", "close", "lot")
    net.ok(*work)
    copy_folders(net, "copy")
    restore(net, "copy")
    net.ok("ns", "resume", "--app", "house")
    net.ok("ns", "resume", lag(net, "books")["group"])
    CONTROL and net.ok(*work)
    counts = []
    for _ in range(2):
        net.ok(*work)
        counts += database.sql("select count(*) from keelway_notices")
finish(counts != ["2", "2"], f"the close has been told {counts[0]} times after one run, and {counts[1]} after the next")
