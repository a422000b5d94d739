"""An app's rights across a recovery."""

import json
import subprocess

from rig import ALICE, BINARY, BOB, OWNER, Network


def command(network: Network, *args: str) -> list[str]:
    return [str(BINARY), *args, "--json", "--home", str(network.home), "--timeout", "60s"]


def is_revoked(network: Network, ns: str, key: str) -> bool:
    return any(one["key"] == key and one["revoked_at"] for one in network.cli("ns", "policy", ns, "--keys"))


def test_a_lot_gets_the_bans_before_it_opens_and_a_frozen_one_holds_up_no_other(network: Network) -> None:
    network.cli("key", "new", "partner")
    network.cli("ns", "create", "vase", "--app", "house")
    network.cli("grant", "vase", OWNER.public, "--role", "admin")
    network.cli("ns", "rotate", "vase", "partner")
    network.cli("app", "grant", "house", BOB.public)
    network.cli("ns", "create", "lot", "--app", "house", "--open")
    # A key that may not read the catalog sweeps nothing, so the lots lack this ban.
    ban = str(network.home / "ban")
    network.cli("revoke", "house", ALICE.public, "--ungranted", "--propose", ban)
    network.cli("sign", ban)
    network.cli("submit", ban, "--key", "partner")
    network.recover(network.back_up("house", "vase", "lot"))

    for args in ("ns", "resume", "house", "--app"), ("app", "grant", "house", BOB.public):
        done = subprocess.run(command(network, *args), stdout=subprocess.PIPE, check=False)
        results = [(one["name"], one["reason"]) for one in map(json.loads, done.stdout.splitlines())]
        assert (done.returncode, results[-2:]) == (5, [("vase", "frozen"), ("lot", None)])
    assert [entry["kind"] for entry in network.log("lot")[-3:]] == ["resume", "revoke", "resume"]


def test_a_creator_that_runs_through_a_recovery_copies_the_new_eras_bans(network: Network) -> None:
    network.cli("ns", "create", "house")
    backup = network.back_up("house")
    creating = command(network, "ns", "create", "-", "--app", "house", "--accept-era", "1")
    with subprocess.Popen(creating, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as creator:

        def create(name: str) -> None:
            assert creator.stdout
            print(name, file=creator.stdin, flush=True)
            assert json.loads(creator.stdout.readline())["outcome"] == "saved"

        for number in range(6):
            create(f"lost-{number}")
        network.recover(backup)
        network.cli("ns", "resume", "house", "--app")
        network.cli("app", "revoke", "house", ALICE.public, "--ungranted")
        create("lot")
    assert is_revoked(network, "lot", ALICE.public)


def test_no_write_is_called_expired_while_its_log_is_frozen(network: Network) -> None:
    network.cli("ns", "create", "lot")
    network.recover(network.back_up("lot"))
    fate = command(network, "fate", "lot", "--id", f"auto-{1:016x}{1:016x}", "--signer", BOB.public)
    assert subprocess.call(fate) == 5
    network.cli("ns", "resume", "lot")
    assert subprocess.call(fate) == 3
