"""A number's era is what the caller passes, and otherwise 0, whatever the client has seen."""

import subprocess

import pytest

from rig import ALICE, BINARY, OWNER, Client, Connect, Network, fate

HELD = "not_yet: other_era"
USES = "write", "revoke", "trim", "delete"


def renumber(network: Network, client: Client, ns: str) -> None:
    """Loses entries 3 to 5. In the next era, entry 3 resumes the namespace, and 4 and 5 are new."""
    network.cli("write", ns, "kept")
    backup = network.back_up(ns)
    assert [fate(client.write(ns, b"lost")) for _ in range(3)] == [3, 4, 5]
    network.recover(backup)
    assert fate(client.call("resume", ns, open=True)) == 3
    assert [fate(client.write(ns, b"new")) for _ in range(2)] == [4, 5]


def use(client: Client, ns: str, what: str, point: int | str, era: int | str | None = None) -> int | str:
    answer = client.call("at", ns, what=what, point=point, era=era, keys=[ALICE.public])
    return answer.get("error") or fate(answer)


def test_a_plain_number_is_one_of_era_0(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    renumber(network, client, ns)
    assert len(client.read(ns)) == 5
    for one in client, connect():
        assert [use(one, ns, what, 6) for what in USES[:3]] == [HELD] * 3
        assert use(one, ns, "delete", 0) == HELD
    assert network.payloads(ns) == [b"kept", b"new", b"new"]
    assert use(client, ns, "trim", 3) == 6
    assert [use(client, ns, "write", "7@1"), use(client, ns, "write", 8, era=1)] == [7, 8]
    assert use(client, ns, "trim", "5@0", era=1) == use(client, ns, "trim", 5, era=2**31) == "invalid"
    assert [use(client, ns, what, 5, era=1) for what in USES[1:3]] == [9, 10]
    assert use(client, ns, "delete", 1) == 11


@pytest.mark.parametrize("kind", ["cursor", "receipt", "head"])
def test_a_cursor_a_receipt_and_a_head_carry_their_era(network: Network, connect: Connect, kind: str) -> None:
    def keep(client: Client, ns: str) -> str:
        """A point at the log's end, whose last entry is data."""
        client.call("keep", ns, what="head" if kind == "cursor" else kind)
        client.call("open", ns)
        return str(client.take(ns)["cursor"]) if kind == "cursor" else "kept"

    stale, client = connect(), connect()
    ns, other = client.create(), client.create("other")
    backup = network.back_up(ns, other)
    stale.write(ns, b"lost")
    old = keep(stale, ns)
    network.recover(backup)
    assert fate(client.call("resume", ns, open=True)) == 2
    assert fate(client.write(ns, b"unread")) == 3
    assert [use(stale, ns, what, old) for what in USES] == [HELD] * 4

    new = keep(client, ns)
    assert use(client, other, "trim", new) == "invalid"
    assert [use(client, ns, what, new) for what in USES[:3]] == [5, 6, 7]
    assert network.log(ns)[0]["seq"] == (4 if kind == "receipt" else 5)
    assert [use(client, ns, "trim", 6, era=new), use(client, ns, "delete", new)] == [8, 9]


def test_a_seek_to_a_plain_number_passes_over_no_later_era(network: Network, connect: Connect) -> None:
    def seek(place: str) -> object:
        return client.call("seek", app, group="mail", places=[f"{ns}:{place}"]).get("error")

    client = connect()
    ns = str(network.cli("ns", "create", "lot", "--app", "shop")[0]["ns"])
    app = str(network.cli("ns", "show", "shop")[0]["ns"])
    client.call("join", app, group="mail", lease_ms=10_000)
    client.send(op="leave")
    group = network.cli("pipe", "--app", "shop", "--group", "mail", "--lag")[0]["group"]
    kept = fate(client.write(ns, b"kept"))
    network.recover(network.back_up(ns, app, group))
    for one in app, ns, group:
        network.cli("ns", "resume", one)
    last = fate(client.write(ns, b"unread"))
    assert [seek(f"{last}"), seek(f"{kept}"), seek(f"{last}@1")] == ["refused", None, None]
    assert seek(f"{last}@2") == "refused"


def test_the_command_line_takes_back_the_numbers_that_it_prints(network: Network) -> None:
    def run(*args: str) -> tuple[int, str]:
        done = subprocess.run(
            [BINARY, *args, "--home", network.home], capture_output=True, text=True, check=False
        )
        return done.returncode, done.stdout + done.stderr

    ns = str(network.cli("ns", "create", "lot")[0]["ns"])
    assert run("write", ns, "kept") == (0, "saved at 2\n")
    network.recover(network.back_up(ns))
    assert run("ns", "resume", ns)[1].startswith("saved at 3@1\n")
    assert run("write", ns, "new", "--id", "new") == run("fate", ns, "--id", "new") == (0, "saved at 4@1\n")
    assert all("4@1" in run("ns", command, ns)[1].split() for command in ("show", "policy"))
    assert run("may-write", ns, OWNER.public, "--at", "4@1")[0] == run("read", ns, "--to", "2@0")[0] == 0
    assert run("read", ns, "--from", "4@2")[0] == 2
    assert [line.split()[0] for line in run("read", ns, "--from", "3@1", "--to", "4@1")[1].splitlines()] == [
        "3@1",
        "4@1",
    ]
    assert [(entry["seq"], entry["era"]) for entry in network.cli("read", ns, "--from", "last")] == [(4, 1)]
    assert [entry.get("era") for entry in network.cli("read", ns)] == [None, None, 1, 1]
    assert "undo" in run("read", ns, "--from", "5@0")[1]

    revoke = "revoke", ns, ALICE.public, "--ungranted", "--grants", "after"
    for command in (
        ("write", ns, "x", "--expect-seq=5"),
        ("ns", "trim", ns, "--below=5"),
        (*revoke, "4"),
        ("ns", "delete", ns),
    ):
        code, said = run(*command)
        assert (code, "N@1" in said, "`--era 1`" in said) == (5, True, True)
    assert run("ns", "trim", ns, "--below=5", "--expect-seq=5@1")[0] == run("read", ns, "--to", "4@0")[0] == 2
    assert run("write", ns, "x", "--expect-seq=5@1") == (0, "saved at 5@1\n")
    assert run(*revoke, "4@1") == (0, "saved at 6@1\n")
    assert run("ns", "trim", ns, "--below=5@1") == (0, "saved at 7@1\n")
    assert run("ns", "trim", ns, "--below", f"{ns}:5@1") == (0, "saved at 8@1\n")
    assert network.payloads(ns) == []
    assert run("ns", "delete", ns, "--era", "8@1") == (0, "saved at 9@1\n")
