"""Reading a whole app, alone and in a group, beside the command line's workers. And receipts' times."""

import signal
import subprocess

from rig import ALICE, BINARY, BOB, OWNER, Client, Connect, Json, Network

LONG_LEASE_MS = 600_000


def command(network: Network, *args: str) -> list[str]:
    return [str(BINARY), *args, "--home", str(network.home), "--timeout", "30s"]


def create_lots(network: Network, *names: object) -> list[str]:
    lines = "".join(f"lot {name}\n" for name in names)
    made = subprocess.check_output(
        command(network, "ns", "create", "-", "--app", "house"), input=lines, text=True
    )
    return [line.split()[0] for line in made.splitlines()]


def places_of(lines: list[Json]) -> list[str]:
    return sorted(f"{line['ns']}:{line['seq']}" for line in lines)


def batches(client: Client, count: int = 1_000_000) -> Json:
    taken = client.send(op="batches", count=count)
    # A stable sort by namespace alone keeps each one's order.
    return taken | {"entries": sorted(taken["entries"], key=lambda place: place[:64])}


def test_an_app_is_read_past_a_bad_namespace_and_followed(network: Network, connect: Connect) -> None:
    client = connect()
    plain, trimmed, deleted, private = create_lots(network, *range(4))
    house = client.create("house")
    for ns in house, plain, trimmed, deleted:
        client.call("grant", ns, keys=[ALICE.public], roles=["reader"])
    absent = "ab" * 32
    for listing in b"null", b'{"ns": "%s"}' % absent.encode(), b'{"ns": "%s"}' % plain.encode():
        client.write(house, listing)
    network.cli("ns", "trim", trimmed, "--below", str(client.write(trimmed, b"kept")["seq"]))
    network.cli("ns", "delete", deleted)

    def kept(*namespaces: str) -> list[str]:
        return sorted(f"{ns}:{entry['seq']}" for ns in namespaces for entry in network.log(ns))

    client.call("read_app", house, ALICE)
    taken = batches(client)
    assert (taken["entries"], taken["failed"]) == (kept(plain, trimmed), [private])

    client.call("read_app", house, ALICE, follow=True, resume="\n".join(taken["cursors"]))
    seq = client.write(plain, b"more")["seq"]
    assert batches(client, 1)["entries"] == [f"{plain}:{seq}"]
    [later] = create_lots(network, "later")
    for ns in private, later:
        client.call("grant", ns, keys=[ALICE.public], roles=["reader"])
    assert batches(client, len(kept(private, later)))["entries"] == kept(private, later)


def test_a_batch_comes_again_until_it_is_committed(network: Network, connect: Connect) -> None:
    [lot] = create_lots(network, 1)
    killed, leaving, last = connect(), connect(), connect()
    house = last.create("house")
    everything = places_of(network.cli("read", "--app", house))
    fences = []
    for client, lease_ms in (killed, 2000), (leaving, LONG_LEASE_MS), (last, LONG_LEASE_MS):
        client.call("join", house, group="g", lease_ms=lease_ms)
        taken = batches(client, 1)
        assert (taken["entries"], taken["claim"]["shares"]) == (everything, list(range(64)))
        fences.append(taken["claim"]["fence"])
        assert client.call("lag", house, group="g") == {"lag": len(everything)}
        if client is killed:
            client.stop()
        elif client is leaving:
            client.send(op="leave")
    assert fences == sorted(set(fences))
    assert (batches(last)["entries"], last.call("lag", house, group="g")) == ([], {"lag": 0})
    pipe = ("pipe", "--app", house, "--group", "g", "--exec", "cat")
    assert network.cli(*pipe) == []
    last.call("seek", house, group="g", places=[f"{lot}:0"])
    assert places_of(network.cli(*pipe)) == everything


def test_a_worker_with_its_own_places_gets_half_from_another(network: Network, connect: Connect) -> None:
    lots, client = create_lots(network, *range(100)), connect()
    house = client.create("house")
    everything = places_of(network.cli("read", "--app", house))
    pipe = command(network, "pipe", "--app", house, "--group", "g", "--follow", "--exec", "echo ready")
    with subprocess.Popen(pipe, stdout=subprocess.PIPE) as other:
        try:
            assert other.stdout
            other.stdout.readline()
            done = [f"{ns}:1" for ns in lots[:30]]
            client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=done)
            taken = batches(client)
        finally:
            other.kill()
    shares = taken["claim"]["shares"]
    assert len(shares) == 32
    assert taken["entries"] == [
        one for one in everything if int(one[62:64], 16) % 64 in shares and one not in done
    ]


def test_a_frozen_worker_commits_nothing_and_goes_on_from_the_groups_place(
    network: Network, connect: Connect
) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")
    client.call("join", house, group="g", lease_ms=2000, follow=True)
    before = batches(client, 1)
    client.process.send_signal(signal.SIGSTOP)
    network.cli("write", lot, "taken over")
    taken_over = network.cli("pipe", "--app", house, "--group", "g", "--exec", "cat")
    assert taken_over == network.cli("read", "--app", house)
    client.process.send_signal(signal.SIGCONT)
    seq = client.write(lot, b"new")["seq"]
    after = batches(client, 1)
    assert after["entries"] == [f"{lot}:{seq}"]
    assert after["claim"]["fence"] > before["claim"]["fence"]


def test_fences_rise_across_a_recovery_that_loses_claims(network: Network, connect: Connect) -> None:
    [lot], client = create_lots(network, 1), connect()
    house = client.create("house")

    def fence() -> int:
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS, places=[])
        return int(batches(client)["claim"]["fence"])

    first = fence()
    group = network.cli("pipe", "--app", house, "--group", "g", "--lag")[0]["group"]
    backup = network.back_up(house, lot, group)
    lost = max(fence() for _ in range(3))
    network.recover(backup)
    network.cli("ns", "resume", group)
    assert first < lost < fence()


def test_snapshots_pass_between_clients(network: Network, connect: Connect) -> None:
    lots, client = create_lots(network, *range(10)), connect()
    house = client.create("house")
    pipe = ("pipe", "--app", house, "--group", "g")

    def by_client() -> list[str]:
        client.call("join", house, group="g", lease_ms=LONG_LEASE_MS)
        return list(batches(client)["entries"])

    def by_command() -> list[str]:
        return places_of(network.cli(*pipe, "--exec", "cat"))

    by_client()
    group = network.cli(*pipe, "--lag")[0]["group"]
    for work in by_client, by_command, by_client:
        for _ in range(2):
            junk = client.write(group, bytes(600_000))["seq"]
        seq = client.write(lots[0], b"bid")["seq"]
        assert work() == [f"{lots[0]}:{seq}"]
        assert network.cli("ns", "policy", group)[0]["first_seq"] > junk


def test_a_receipt_shows_its_time(network: Network, connect: Connect) -> None:
    client, file = connect(), network.home / "receipt"
    ns = client.create()
    client.call("grant", ns, keys=[BOB.public])
    for key in OWNER, BOB:
        file.write_bytes(bytes.fromhex(client.call("dated_write", ns, key, data=b"bid")["receipt"]))
        [proved] = network.cli("verify", str(file))
        client.write(ns, b"later")
        stamped, later = (entry["time"] for entry in network.log(ns)[-2:])
        assert proved["time"] == stamped if key == OWNER else stamped <= proved["no_later_than"] <= later
