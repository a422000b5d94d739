"""A Python or Rust reader that began at "next", and has had no entry yet, saves a cursor with no root, which resumes on another history in silence.

All three nodes are restored from a backup, without their notes, and the log grows again with other bids. --control begins at "last" and takes that entry.
"""

import re

from restorekit import *

control = "--control" in sys.argv
keelway = python_sdk()
with Network() as net:
    ns, key, urls = net.create("lot"), own_key(net), [node.url for node in net.nodes]

    copy_folders(net, "backup")
    with keelway.connect(urls, net.id, key=key) as client:
        for number in range(3):
            client.write(ns, f"first history {number}")
        reader = client.read(ns, "last" if control else "next", follow=True)
        if control:
            next(reader)
        cursor = reader.cursor
    re.fullmatch(rf"{ns}:\d+:[0-9a-f]{{64}}", cursor) or finish(True, f"the cursor {cursor} holds no root")
    restore(net, "backup", "lot")
    with keelway.connect(urls, net.id, key=key) as client:
        if [client.write(ns, f"second history {number}").seq for number in range(5)][0] != 3:
            print("setup failed: the network did not go back")
            sys.exit(2)
        try:
            got = [entry.data.decode() for entry in client.read(ns, resume=cursor)]
        except keelway.ProofFailed:
            finish(False, "the resumed read saw that the history differs")
    finish(
        True,
        f"the cursor ID{cursor[64:]} resumed on another history with no error, and gave {got}: the first 3 bids of that history are skipped",
    )
