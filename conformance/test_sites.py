"""A placement that cannot be met is not taken, and each client says why."""

from rig import Connect, Network, fate


def test_a_placement_that_cannot_be_met_changes_nothing(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    for settings in ({"sites": ["atlantis"]}, {"members": 7}):
        assert fate(client.call("set", ns, settings=settings)) == "not_yet: unplaceable"
    assert fate(client.write(ns, b"bid")) == 2
    assert [entry["kind"] for entry in network.log(ns)] == ["create", "data"]
