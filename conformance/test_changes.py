"""A change of policy has one ID and one outcome, however many entries it takes and whoever repeats it."""

import subprocess
import time

import pytest

from rig import ADAPTERS, ALICE, BOB, Connect, Network, crowd, fate

DAY_S = 86_400
NOT_SO_FAR = 5


def test_a_long_change_is_saved_only_as_a_whole(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    keys = [*crowd(), BOB.public]
    (network.home / "keys/alice.key").write_text(ALICE.seed)
    network.cli("grant", ns, ALICE.public, BOB.public, "--role", "admin")

    # An admin may not revoke an admin, so only the first entry lands.
    half = client.call("revoke", ns, ALICE, keys=keys)
    assert fate(half) == "not_yet: not_entitled"
    assert len(network.log(ns)) == 3
    with pytest.raises(subprocess.CalledProcessError) as asked:
        network.cli("fate", ns, "--id", half["id"], "--key", "alice")
    assert asked.value.returncode == NOT_SO_FAR
    for language in ADAPTERS:
        again = connect(language=language).call("revoke", ns, ALICE, keys=keys, id=half["id"])
        assert (fate(again), len(network.log(ns))) == ("not_yet: not_entitled", 3)


def test_a_long_change_is_saved_once_by_all_clients(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    keys = [*crowd(), BOB.public]
    first = client.call("grant", ns, keys=keys, id="bidders")
    assert fate(first) == network.cli("fate", ns, "--id", "bidders")[0]["seq"] == 3
    for other in (connect(language=language) for language in ADAPTERS):
        assert [fate(other.call("grant", ns, keys=keys, id=id)) for id in ("bidders", first["id"])] == [3, 3]
    assert fate(client.call("grant", ns, keys=[ALICE.public, *keys[1:]], id="bidders")) == "refused: conflict"

    assert fate(client.write(ns, b"bid", id="taken")) == 4
    assert fate(client.call("grant", ns, keys=keys, id="taken")) == "refused: conflict"
    assert fate(client.call("grant", ns, keys=keys[-1:], id="short")) == 5
    assert fate(client.call("grant", ns, keys=keys, id="short")) == "refused: conflict"
    assert len(network.log(ns)) == 5


def test_a_closing_time_that_is_long_past_is_saved_only_if_it_was(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    assert fate(client.call("close_at", ns, time=1000, id="closing")) == "refused: closing_time_past"
    closing = int(time.time()) - DAY_S + 10
    assert fate(client.call("close_at", ns, time=closing * 1000, id="closing")) == 2
    time.sleep(max(0, closing + DAY_S + 1 - time.time()))
    assert fate(client.call("close_at", ns, time=closing * 1000, id="closing")) == 2
    assert len(network.log(ns)) == 2


def test_the_command_line_retries_a_change_whose_list_repeats_a_key(
    network: Network, connect: Connect
) -> None:
    client = connect()
    ns = client.create()
    keys = [ALICE.public, BOB.public, ALICE.public]
    first = client.call("grant", ns, keys=keys)
    assert network.cli("grant", ns, *keys, "--id", first["id"])[0]["seq"] == fate(first) == 2
    assert fate(client.call("grant", ns, keys=keys[:2], id=first["id"])) == 2
