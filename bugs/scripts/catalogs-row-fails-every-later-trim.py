"""A group in PostgreSQL that was moved past one trim of its catalog must not fail at later trims that take nothing unread.

A trim takes a listing that the group has not read, and the run fails. The catalog's place is moved, by `--seek` or else in
`keelway_places`, as docs/groups.md says. The group then reads a new lot, and the catalog is trimmed only of what the group has
read. The next run must exit 0. With --control the group has read the first listing too, so no place is moved.
"""

from connectorskit import *

with Network() as net, Postgres() as db:
    group = ("pipe", "--app", "house", "--group", "books")
    pipe = (*group, "--to", db.url)

    def trim_catalog() -> str:
        (shown,) = net.ok("ns", "show", "house")
        net.ok("ns", "trim", "house", "--below", shown["last_seq"] + 1)
        return f"{shown['ns']}:{shown['last_seq']}"

    lots(net, "first")
    net.ok(*pipe)
    lots(net, "second")
    CONTROL and net.ok(*pipe)
    place = trim_catalog()
    if net.text(*pipe)[0] and net.text(*group, "--seek", place)[0]:
        row = f"'{lag(net, 'books')['group']}', '{place[:64]}', '{place}'"
        db.sql(f"insert into keelway_places values ({row}) on conflict (grp, ns) do update set cursor = '{place}'")
    lots(net, "third")
    net.ok(*pipe)
    trim_catalog()
    code, _, why = net.text(*pipe)
finish(code != 0, f"after a trim of listings that the group has read, its run exits {code} and says {why[:160]!r}")
