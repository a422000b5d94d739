"""A host stops an app by its ticket. Every client says why, loses nothing, and goes on with a new ticket."""

import pytest

from rig import ALICE, BOB, OWNER, Client, Connect, Network, fate

LAPSED = "not_yet: ticket_lapsed"


@pytest.fixture
def dev_flags() -> list[str]:
    return ["--tickets"]


def issue(network: Network, writes_until: str = "35d") -> list[str]:
    terms = ("--key", "dev-operator", "--writes-until", writes_until)
    return [network.cli("ticket", "issue", OWNER.printed, *terms)[0]["ticket"]]


def write_until_lapsed(client: Client, ns: str) -> list[bytes]:
    """Returns the payloads that were saved before the leader heard."""
    saved: list[bytes] = []
    while isinstance(told := fate(client.write(ns, data := b"bid %d" % len(saved), ALICE)), int):
        saved.append(data)
    assert told == LAPSED
    return saved


@pytest.mark.parametrize("ending", ["lapse", "withdrawal"])
def test_an_ended_ticket_stops_only_new_data(network: Network, connect: Connect, ending: str) -> None:
    owner, guest = connect(tickets=issue(network)), connect()
    ns = owner.create()
    assert fate(owner.call("grant", ns, keys=[ALICE.public, BOB.public])) == 2
    assert fate(guest.write(ns, b"paid", ALICE, id="paid")) == 3

    if ending == "lapse":
        connect(tickets=issue(network, "1ms")).read(ns)
    else:
        network.cli("ticket", "withdraw", OWNER.printed, "--key", "dev-operator")
    payloads = [b"paid", *write_until_lapsed(guest, ns)]

    assert fate(guest.write(ns, b"paid", ALICE, id="paid")) == 3
    assert fate(guest.write(ns, b"unpaid", ALICE, id="unpaid")) == LAPSED
    guest.call("append", ns, ALICE, data=[b"one", b"two"])
    assert guest.flush() == [None, None]
    assert fate(owner.send(op="create", seed=OWNER.seed, name="another")) == "not_yet: no_ticket"
    assert fate(owner.call("revoke", ns, keys=[BOB.public])) == len(payloads) + 3
    assert owner.read(ns) == network.log(ns)
    assert network.payloads(ns) == payloads

    connect(tickets=issue(network)).read(ns)
    while (told := fate(guest.write(ns, b"unpaid", ALICE, id="unpaid"))) == LAPSED:
        pass
    assert told == len(payloads) + 4
    assert network.payloads(ns) == [*payloads, b"unpaid"]


def test_a_creation_needs_a_ticket_that_is_not_withdrawn(network: Network, connect: Connect) -> None:
    def create(client: Client) -> int | str:
        return fate(client.send(op="create", seed=OWNER.seed, name="another"))

    assert create(connect()) == "not_yet: no_ticket"
    tickets = issue(network)
    owner = connect(tickets=tickets)
    ns = owner.create()
    owner.call("grant", ns, keys=[ALICE.public])
    network.cli("ticket", "withdraw", OWNER.printed, "--key", "dev-operator")
    write_until_lapsed(owner, ns)
    assert create(connect(tickets=tickets)) == "not_yet: no_ticket"
    assert connect(tickets=issue(network)).create("another") != ns
