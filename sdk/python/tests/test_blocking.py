import os
import pickle
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import keelway
import pytest
from conftest import Network
from keelway import Client, Key


def test_payloads_come_back_unchanged(client: Client) -> None:
    payloads = [b"", b"\x00\xff\r\n", "\ufeffbid €".encode(), bytes(1 << 20)]
    assert [client.write("room", data).seq for data in payloads] == [2, 3, 4, 5]
    client.write("room", "tëxt")
    first, *rest = client.read("room")
    assert client.key
    assert (first.seq, first.kind, first.signer, first.data) == (1, "create", client.key.public, b"")
    assert [entry.data for entry in rest] == [*payloads, "tëxt".encode()]
    assert [entry.seq for entry in client.read("room", 3, 4)] == [3, 4]
    assert [entry.seq for entry in client.read("room", "last")] == [6]
    assert client.head("room").size == 6


def test_a_name_and_its_id_are_one_namespace(client: Client, network: Network) -> None:
    assert client.key
    ns = keelway.namespace_id(network.id, client.key.public, "room")
    assert ns == client.create("room") == client.namespace("room") == client.head(ns.upper()).ns
    assert client.head("absent").size == 0
    with pytest.raises(keelway.NotFound):
        client.read("absent")


def test_each_outcome_is_its_own_exception(client: Client) -> None:
    bidder = Key.generate()
    with pytest.raises(keelway.NotYet, match="not a writer") as early:
        client.write("room", "bid", key=bidder)
    assert early.value.reason == "not_writer"
    client.grant("room", bidder.public)
    saved = client.write("room", "bid", key=bidder)
    client.revoke("room", [bidder.public])
    assert client.write("room", "bid", key=bidder, id=saved.id).seq == saved.seq == 3
    with pytest.raises(keelway.Refused) as late:
        client.write("room", "bid", key=bidder, id="second")
    copy = pickle.loads(pickle.dumps(late.value))
    assert (copy.reason, copy.id, str(copy)) == ("revoked", "second", "refused: the key was revoked at 4")
    with pytest.raises(keelway.Refused, match="taken"):
        client.write("room", "bid", expect_seq=2)


def test_invitations_and_tokens(client: Client, network: Network) -> None:
    assert client.key
    ns, guest, soon = client.namespace("room"), Key.generate(), client.time("room") + 600
    invitation = client.key.invite(ns, guest.public, expires=soon, may_read=True)
    assert client.write(ns, "hello", key=guest, invitation=invitation).seq == 2
    with keelway.connect(network.urls[1], network.id) as anybody:
        with pytest.raises(keelway.NotReader):
            anybody.read(ns)
        assert len(list(anybody.read(ns, token=guest.token(ns, expires=soon)))) == 2
        client.set_public(ns)
        assert [entry.kind for entry in anybody.read(ns)] == ["create", "data", "set_public"]
        with pytest.raises(ValueError, match="need a key"):
            anybody.write(ns, "x")


def test_a_namespace_is_trimmed_closed_and_deleted(client: Client) -> None:
    client.set_open("room")
    client.close_at("room", int(client.time("room")) + 600)
    client.write("room", "old", key=Key.generate())
    client.trim("room", 5)
    with pytest.raises(keelway.Trimmed) as trimmed:
        list(client.read("room", 4))
    assert trimmed.value.floor == 5
    client.close_namespace("room")
    with pytest.raises(keelway.Refused, match="closed"):
        client.write("room", "late")
    at = client.delete("room").seq
    with pytest.raises(keelway.Deleted) as deleted:
        list(client.read("room"))
    assert deleted.value.at == at


def test_the_command_line_takes_its_keys_and_receipts(
    client: Client, network: Network, tmp_path: Path
) -> None:
    (tmp_path / "receipt").write_bytes(client.write("room", "bid").receipt())
    network.run("verify", str(tmp_path / "receipt"), "--network", network.id)
    assert network.run("key", "new", "carol")["key"] == Key.load(network.home / "keys/carol.key").public


def test_key_files(tmp_path: Path) -> None:
    key, path = Key.generate(), tmp_path / "a.key"
    key.save(path)
    assert path.stat().st_mode & 0o777 == 0o600
    with pytest.raises(FileExistsError):
        Key.generate().save(path)
    seed = path.read_bytes().strip()
    path.write_bytes(b"\xef\xbb\xbf" + seed.upper() + b"\r\n\r\n")
    assert Key.load(path).public == key.public
    path.write_bytes(seed[:-1])
    with pytest.raises(ValueError, match=r"a\.key is not a key file") as error:
        Key.load(path)
    assert seed[:20].decode() not in str(error.value)


def test_a_writer_keeps_order_while_its_leader_is_killed(client: Client, network: Network) -> None:
    client.dial_leader("room")
    follow = client.read("room", 2, follow=True)
    with client.writer("room") as writer:
        pending = [writer.write(str(n)) for n in range(5000)]
        name = network.kill(client.url)
        pending += [writer.write(str(n)) for n in range(5000, 10_000)]
    network.run("dev", "start", name)
    assert [write.result().seq for write in pending] == list(range(2, 10_002))
    assert [int(entry.data) for entry in islice(follow, 10_000)] == list(range(10_000))


def test_a_writer_raises_its_first_failure(client: Client) -> None:
    writer = client.writer("room")
    saved, failed = writer.write("a"), writer.write(bytes((1 << 20) + 1))
    for call in (writer.flush, failed.result, lambda: writer.write("b")):
        with pytest.raises(keelway.Refused) as error:
            call()
        assert error.value.reason == "too_large"
    assert saved.result().seq == client.head("room").size == 2


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's link")
def test_a_cursor_is_not_saved_through_another_users_link(client: Client, tmp_path: Path) -> None:
    link, target = tmp_path / "cursor", tmp_path / "target"
    tmp_path.chmod(0o1777)
    link.symlink_to(target.name)
    os.lchown(link, 65534, 65534)
    with client.read(client.create("linked")) as reader:
        with pytest.raises(PermissionError, match="another user's link"):
            reader.save(link)
        assert not target.exists()
        os.lchown(link, 0, 0)
        reader.save(link)
    assert link.is_symlink()
    assert target.read_text()


def test_merged_follows_resume_from_one_saved_cursor(client: Client, tmp_path: Path) -> None:
    names, saved = [f"lot {n}" for n in range(20)], tmp_path / "cursor"

    def follow() -> keelway.Reader:
        return keelway.merge(*(client.read(name, 2, follow=True, resume=saved) for name in names))

    ids = [client.create(name) for name in names]
    with follow() as reader:
        for name in names * 3:
            client.write(name, name)
        seen = list(islice(reader, 25))
    reader.save(saved)
    saved.write_bytes(b"\xef\xbb\xbf" + saved.read_bytes().replace(b"\n", b"\r\n\r\n"))
    seen += islice(follow(), 35)
    assert [[entry.seq for entry in seen if entry.ns == ns] for ns in ids] == [[2, 3, 4]] * 20
    with pytest.raises(keelway.ProofFailed):
        list(client.read(ids[0], resume=f"{ids[0]}:2:{'0' * 64}"))
    saved.write_text("\nlot 0: 5")
    with pytest.raises(ValueError, match="cursor, line 2"):
        follow()


def test_threads_share_a_client_and_closing_it_ends_their_reads(client: Client) -> None:
    with ThreadPoolExecutor(5) as threads:
        waiting = threads.submit(list, client.read("room", 1000, follow=True))
        numbers = sorted(threads.map(lambda n: client.write("room", str(n)).seq, range(40)))
        client.close()
    assert (numbers, waiting.result()) == (list(range(2, 42)), [])
    with pytest.raises(keelway.Closed):
        client.head("room")


@pytest.mark.usefixtures("ctrl_c")
def test_ctrl_c_interrupts_a_follow_and_loses_nothing(client: Client) -> None:
    reader = client.read("room", "next", follow=True)

    def wait() -> None:
        threading.Timer(0.1, signal.raise_signal, [signal.SIGINT]).start()
        next(reader)

    with pytest.raises(KeyboardInterrupt):
        wait()
    assert client.write("room", "bid").seq == next(reader).seq


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_child_gets_an_error_and_does_not_hang(client: Client) -> None:
    if (child := os.fork()) == 0:
        try:
            client.head("room")
        except RuntimeError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0


def test_bad_arguments_name_their_cause(client: Client, network: Network) -> None:
    with pytest.raises(ValueError, match="http://HOST:PORT"):
        keelway.connect("localhost:7400", network.id)
    with pytest.raises(ValueError, match="64 hexadecimal digits"):
        client.grant("room", "alice")
    with pytest.raises(keelway.ConnectFailed, match="another network"):
        keelway.connect(network.urls, "0" * 64)
    with pytest.raises(keelway.Unknown):
        Client(network.urls, network.id, key=client.key, timeout=0).write("room", "bid")
