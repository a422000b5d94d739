"""A gateway that speaks the protocol well, and lies in it, gets nothing believed and nothing signed."""

import hashlib
import time

import pytest

from gateways import Liar
from rig import ALICE, BOB, Connect, Network, crowd, fate

YEAR_MS = 365 * 86_400_000
# The first bytes of messages, as docs/formats.md numbers them.
WRITE, QUERY = b"\0", b"\1"
HELLO, DECLINED = b"\0", b"\3"
SEQ_AHEAD, OUTDATED = b"\1\3", b"\1\x12"
UNAVAILABLE, TOKEN_TIME = b"\3", b"\5"


def now_ms() -> int:
    return round(time.time() * 1000)


def u64(number: int) -> bytes:
    return number.to_bytes(8, "little")


@pytest.mark.parametrize("language", ["rust", "python", "typescript"])
def test_a_revocation_is_not_passed_off_as_data(network: Network, any_client: Connect, language: str) -> None:
    # A change, which revokes one key and lets its grants stand.
    revocation = b"\2\1\1\0\0\0\0" + bytes.fromhex(ALICE.public) + b"\0"
    as_data = b"\0\1" + hashlib.sha256(b"\6" + revocation).digest() + b"\0"
    liar = Liar(network.urls[0], down=lambda message: message.replace(revocation, as_data))
    client = any_client([liar.url, network.urls[1]], language=language)
    ns = client.create()
    assert [fate(client.call(op, ns, keys=[ALICE.public])) for op in ("grant", "revoke")] == [2, 3]
    assert client.url() == liar.url
    assert client.call("policy", ns)["kinds"] == ["create", "grant", "revoke"]
    assert client.url() != liar.url


def test_no_token_is_signed_for_a_date_that_a_gateway_names(network: Network, connect: Connect) -> None:
    expiries: list[int] = []

    def answer(message: bytes) -> bytes | None:
        # After its kind come a query's tag, namespace and token, and in that the key and the expiry.
        if not message.startswith(QUERY) or not message[41]:
            return None
        expiries.append(int.from_bytes(message[75:83], "little"))
        return DECLINED + message[1:9] + TOKEN_TIME + u64(now_ms() + YEAR_MS)

    client = connect([Liar(network.urls[0], answer=answer).url, network.urls[1]])
    ns = client.create()
    assert client.read(ns) == network.log(ns)
    assert len(expiries) > 1
    assert max(expiries) < now_ms() + 11 * 60_000


@pytest.mark.parametrize("off_ms", [200_000, -YEAR_MS])
def test_a_false_greeting_does_not_move_a_deadline(network: Network, connect: Connect, off_ms: int) -> None:
    def down(message: bytes) -> bytes:
        # A greeting's time follows its version, network and key.
        return message[:68] + u64(now_ms() + off_ms) + message[76:] if message.startswith(HELLO) else message

    client = connect([Liar(network.urls[0], down=down).url])
    written = client.write(client.create(), b"bid")
    assert fate(written) == 2
    assert int(written["id"].removeprefix("auto-")[:16], 16) <= now_ms() + 35_000


def test_a_gateway_that_only_declines_is_left(network: Network, connect: Connect) -> None:
    def answer(message: bytes) -> bytes | None:
        return DECLINED + message[1:9] + UNAVAILABLE if message.startswith(WRITE) else None

    client = connect([Liar(network.urls[0], answer=answer).url, network.urls[1]])
    assert fate(client.write(client.create(), b"bid")) == 2


def test_a_client_that_a_later_node_calls_outdated_says_so_and_goes_on(
    network: Network, connect: Connect
) -> None:
    direct = connect()
    old, new = direct.create("old"), direct.create("new")

    def answer(message: bytes) -> bytes | None:
        is_for_new = message[:1] in (WRITE, QUERY) and bytes.fromhex(new) in message[:64]
        return DECLINED + message[1:9] + OUTDATED if is_for_new else None

    client = connect([Liar(network.urls[0], answer=answer).url])
    assert fate(client.write(old, b"bid")) == 2
    assert fate(client.write(new, b"bid")) == "not_yet: outdated"
    assert client.read(new) == "outdated"
    assert fate(client.write(old, b"bid")) == 3


def test_nothing_is_refused_because_a_gateway_calls_its_id_unused(network: Network, connect: Connect) -> None:
    client = connect()
    ns = client.create()
    keys = [*crowd(), BOB.public]
    assert fate(client.call("grant", ns, keys=keys, id="bidders")) == 3
    honest_answers = 1

    def answer(message: bytes) -> bytes | None:
        nonlocal honest_answers
        if not message.startswith(WRITE):
            return None
        honest_answers -= 1
        return DECLINED + message[1:9] + SEQ_AHEAD + u64(3) if honest_answers < 0 else None

    misled = connect([Liar(network.urls[0], answer=answer).url])
    assert fate(misled.call("grant", ns, keys=keys, id="bidders")) in (3, "not_yet: seq_ahead")
    assert fate(misled.call("close_at", ns, time=1000, id="bidders")) in (
        "refused: conflict",
        "not_yet: seq_ahead",
    )


@pytest.mark.parametrize("off_ms", [YEAR_MS, -1_800_000])
def test_no_close_is_signed_that_only_a_gateway_wants(
    network: Network, connect: Connect, off_ms: int
) -> None:
    close_at, closes_early = now_ms() + 3_600_000, b"\1\x0e"

    def down(message: bytes) -> bytes:
        # After its kind come a decline's tag and reason.
        is_it = message.startswith(DECLINED) and message[9:11] == closes_early
        return message[:11] + u64(close_at + off_ms) + message[19:] if is_it else message

    client = connect([Liar(network.urls[0], down=down).url])
    ns = client.create()
    client.call("close_at", ns, time=close_at)
    client.write(ns, b"bid")
    assert fate(client.call("set", ns, settings={"extend_ms": 7_200_000})) == "not_yet: closes_early"
    assert len(network.log(ns)) == 3
