"""The check's own reading of the formats must agree with the published vectors, sound and unsound."""

import json
from pathlib import Path
from typing import Any

import pytest

from witness.proofs import Directory, Handover, Page
from witness.wire import Cursor, Malformed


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
