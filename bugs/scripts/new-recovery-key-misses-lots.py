"""A recovery key that an app's owner has replaced must not take its lots, or the command must say that it still can.

The owner sets another key on the catalog. With --control it then runs `app sync`.
"""

from devkit import *

with Dev() as net:
    net.key("leaked"), net.key("fresh")
    net.create("house", "--recovery", "leaked")
    net.create("lot", "--app", "house")
    code, _, note = net.text("ns", "set", "house", "--recovery", "fresh")
    CONTROL and net.ok("app", "sync", "house")
    taken = net.text("ns", "recover", "lot", "leaked", "--key", "leaked")[0] == 0
finish(
    taken and "app sync" not in note, f"`ns set` exits {code} and says {note!r}; the former key takes the lot: {taken}"
)
