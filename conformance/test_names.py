"""Every client takes the same names, and a name that is taken stands for its own namespace."""

import json
import subprocess

from rig import BINARY, HERE, OWNER, Connect, Network, fate

NAMES = [(case["name"], case["fault"]) for case in json.loads((HERE / "../vectors/names.json").read_text())]


def test_a_client_creates_only_the_names_that_the_vectors_allow(network: Network, connect: Connect) -> None:
    client = connect()
    for name, fault in NAMES:
        created = client.send(op="create", seed=OWNER.seed, name=name)
        if fault:
            assert created == {"error": "invalid"}, name
        else:
            assert fate(client.write(created["ns"], name.encode())) == 2
            assert network.payloads(name) == [name.encode()]


def test_the_command_line_creates_the_same_names(network: Network) -> None:
    # An argument cannot hold a zero byte.
    for name, fault in (case for case in NAMES if "\0" not in case[0]):
        command = [str(BINARY), "ns", "create", name, "--home", str(network.home)]
        assert subprocess.run(command, check=False).returncode == (2 if fault else 0), name
