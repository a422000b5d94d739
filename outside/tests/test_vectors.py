"""The check's own reading of the formats must agree with the published vectors, sound and unsound."""

import json
from math import inf
from pathlib import Path
from typing import Any

import pytest

from witness.judge.namespace import signed_soundly
from witness.judge.rights import Policy
from witness.proofs import Directory, Entry, Handover, Page
from witness.wire import Cursor, Malformed, read_write


def vectors(name: str) -> Any:
    return json.loads((Path(__file__).parents[2] / "vectors" / f"{name}.json").read_text())


def test_only_sound_handovers_are_learned() -> None:
    certificates = vectors("certificates")
    directory = Directory(bytes.fromhex(certificates["founding"]))
    assert directory.network.hex() == certificates["network"]
    for case in certificates["handovers"]:
        fault = directory.learn(Handover.read(Cursor(bytes.fromhex(case["bytes"]))))
        assert (fault is None) == (case["error"] is None), case["name"]


def test_pages_that_were_tampered_with_do_not_open() -> None:
    pages = {case["name"]: Cursor(bytes.fromhex(case["bytes"])) for case in vectors("pages")["pages"]}
    assert Page.read(pages["no entries, at the head"]).size == 24
    for name in ("an altered time", "another entry's write", "a dropped payload", "a wrong count"):
        with pytest.raises(Malformed):
            Page.read(pages[name])


def test_the_newer_kinds_of_write_are_read_whole() -> None:
    writes = [entry["write"] for entry in vectors("writes")["entries"]]
    newer = [
        one for one in writes if one["signing"] or one["action"].get("change", {}).get("kind") in ("Set", "GrantRoles")
    ]
    assert len(newer) == 5
    for write in (*newer, vectors("eras")["resume"]):
        assert read_write(Cursor(bytes.fromhex(write["bytes"]))).hash.hex() == write["hash"]


def test_a_lot_closes_when_the_vectors_say_and_takes_no_bid_then() -> None:
    policy = Policy()
    for case in vectors("rules")["entries"]:
        write = read_write(Cursor(bytes.fromhex(case["write"]["bytes"])))
        if isinstance(write.action, bytes) and policy.closing_time() < inf:
            assert policy.objection(Entry(case["seq"], int(policy.closing_time()), write))
        entry = Entry(case["seq"], case["time"], write)
        assert signed_soundly(write.raw)
        assert policy.objection(entry) is None
        policy.apply(entry)
        assert policy.closing_time() == (case["closes_at"] or inf)
