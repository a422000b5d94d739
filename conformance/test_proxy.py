"""`keelway proxy`, through a client that is generated from its OpenAPI document."""

import base64
import json
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from importlib import import_module
from io import BytesIO
from pathlib import Path
from typing import Any, get_type_hints
from urllib.parse import urlsplit

import httpx
import keelway
import pytest

from rig import ALICE, BINARY, Network
from test_names import NAMES

OPERATIONS: dict[str, Callable[..., Any]] = {}


@pytest.fixture(scope="module", autouse=True)
def generated(tmp_path_factory: pytest.TempPathFactory) -> None:
    folder = tmp_path_factory.mktemp("generated")
    (folder / "openapi.json").write_bytes(
        subprocess.check_output([BINARY, "proxy", "--openapi", "--home", folder])
    )
    generate = (
        "openapi-python-client generate --path openapi.json --meta none --output-path bus --fail-on-warning"
    )
    (folder / "config.yaml").write_text("content_type_overrides: {application/x-ndjson: text/plain}")
    subprocess.run([*generate.split(), "--config", "config.yaml"], cwd=folder, check=True)
    sys.path.append(str(folder))
    for file in folder.glob("bus/api/*/[a-z]*.py"):
        OPERATIONS[file.stem] = import_module(f"bus.api.{file.parent.name}.{file.stem}").sync_detailed


class Proxy:
    def __init__(self, process: subprocess.Popen[bytes]) -> None:
        assert process.stdout
        self.pid, started = process.pid, json.loads(process.stdout.readline())
        self.url: str = started["url"]
        self.token: str = started["token"]
        self.client = import_module("bus").AuthenticatedClient(
            self.url, token=self.token, raise_on_unexpected_status=True, httpx_args={"trust_env": False}
        )
        self.http: httpx.Client = self.client.get_httpx_client()

    def __call__(self, operation: str, /, *path: str, body: Any = None, **query: Any) -> Any:
        """Goes through the generated types both ways, so that a wrong document fails."""
        call = OPERATIONS[operation]
        if body is not None:
            model = get_type_hints(call)["body"]
            query["body"] = model(BytesIO(body)) if isinstance(body, bytes) else model.from_dict(body)
        return plain(call(*path, client=self.client, **query).parsed)

    def fate(self, operation: str, *path: str, **values: Any) -> int | str:
        written = self(operation, *path, **values)
        return written["seq"] or f"{written['outcome']}: {written['reason']}"


def plain(parsed: Any) -> Any:
    if isinstance(parsed, list):
        return [plain(item) for item in parsed]
    if hasattr(parsed, "payload"):
        return parsed.payload.read()
    return parsed.to_dict() if hasattr(parsed, "to_dict") else parsed


@contextmanager
def running(network: Network, *flags: str, timeout: str = "60s") -> Iterator[Proxy]:
    command = [str(BINARY), "proxy", *flags, "--json", "--home", str(network.home), "--timeout", timeout]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield Proxy(process)
        finally:
            process.kill()


def test_a_first_extension_covers_the_last_bid_in_one_entry(network: Network) -> None:
    network.cli("ns", "create", "lot", "--close-at", "1h")
    before = network.cli("ns", "closing", "lot")[0]["closes_at"]
    with running(network, "--admin") as proxy:
        assert proxy.fate("write", "lot", body=b"bid") == 3
        assert [proxy.fate("set_", "lot", body={"extend_ms": 86_400_000}, id="soft") for _ in range(2)] == [
            4,
            4,
        ]
    assert network.cli("ns", "closing", "lot")[0]["closes_at"] > before


def test_the_tutorial(network: Network) -> None:
    with running(network, "--admin", "--all-keys") as proxy:

        def bid(amount: int, **query: Any) -> int | str:
            return proxy.fate("write", "auction", body=b'{"bid": %d}' % amount, **query)

        assert proxy.fate("create", body={"name": "auction"}) == 1
        assert bid(100) == 2
        assert proxy("read", "auction", from_="2")["entries"] == network.cli("read", "auction", "--from", "2")

        for name in "alice", "desk", "bob", "thief":
            assert proxy("new_key", body={"name": name}) in proxy("list_keys")
        assert bid(110, key="alice") == "not_yet: not_writer"
        assert proxy.fate("grant", "auction", body={"keys": ["alice"]}) == 3
        assert [bid(110, key="alice", id="alice-1") for _ in range(2)] == [4, 4]

        assert proxy.fate("grant", "auction", body={"keys": ["desk"], "roles": ["inviter"]}) == 5
        [invitation] = proxy("invite", "auction", body={"keys": ["bob"]}, key="desk")
        assert bid(120, key="bob", invitation=invitation) == 6

        assert proxy.fate("grant", "auction", body={"keys": ["thief"]}, key="desk") == 7
        assert proxy.fate("revoke", "auction", body={"keys": ["desk"], "grants_fall_after": 6}) == 8
        assert [bid(999, key="thief"), bid(999, key="desk")] == ["not_yet: not_writer", "refused: revoked"]

        leader = proxy("locate", "auction")["leader"]
        network.kill(*(node["url"] for node in network.nodes() if node["name"] == leader))
        receipt = proxy("write", "auction", body=b'{"bid": 130}', key="bob", receipt=True)["receipt"]

        assert proxy.fate("close", "auction") == 10
        assert bid(140, key="alice") == "refused: closed"
        assert proxy("may_write", "auction", writer="bob", at=9)["may_write"]
        export = proxy("export", "auction")
        network.stop()

        proved = proxy("verify", body=base64.b64decode(receipt))
        assert (proved["seq"], proved["write"]["data"]) == (9, '{"bid": 130}')
        assert proxy("verify", body=export)["last_seq"] == 10
        assert "entry 9" in proxy("verify", body=export.replace(b": 130}", b": 131}"))["error"]


def test_it_lends_only_what_its_flags_allow(network: Network) -> None:
    for name in "alice", "bob":
        network.cli("key", "new", name)
    network.cli("ns", "create", "room", "--open")
    with running(network, "--keys", "alice") as proxy:
        assert [key["name"] for key in proxy("list_keys")] == ["alice", "dev"]
        assert "--keys bob" in proxy("write", "room", body=b"", key="bob")["error"]
        assert "--all-keys" in proxy("new_key", body={"name": "eve"})["error"]
        assert "--admin" in proxy("create", body={"name": "other"})["error"]
        keys = {"keys": ["bob"]}
        changes = {
            "grant": keys,
            "withdraw": keys,
            "revoke": keys,
            "invite": keys,
            "app_grant": keys,
            "app_withdraw": keys,
            "app_revoke": keys,
            "app_invite": keys,
            "app_sync": None,
            "token": {},
            "set_": {"public": True},
            "trim": {"below": 2},
            "resume": {"era": 1},
            "close": None,
            "delete": None,
        }
        for operation, body in changes.items():
            assert "--admin" in proxy(operation, "room", body=body)["error"]
        assert proxy.fate("write", "room", body=b"", key="alice") == 3


def test_settings_batches_and_pages(network: Network) -> None:
    with running(network, "--admin") as proxy:
        assert (
            proxy.fate("create", body={"name": "room", "settings": {"public": True, "max_bytes": 10**9}}) == 2
        )
        assert proxy.fate("set_", "room", body={"max_bytes": None, "max_age_ms": 10**9}) == 3
        policy = proxy("policy", "room")
        assert (policy["public"], policy["max_bytes"], policy["max_age_ms"]) == (True, None, 10**9)

        ordered = proxy("write_batch", "room", body={"writes": [{"data": str(at)} for at in range(500)]})
        assert [written["seq"] for written in ordered] == list(range(4, 504))
        named = {"writes": [{"data_b64": "/w==", "id": "one"}, {"data": "", "id": "two"}]}
        assert proxy("write_batch", "room", body=named) == proxy("write_batch", "room", body=named)
        assert "either" in proxy("write_batch", "room", body={"writes": [{"data": "unsent"}, {}]})["error"]

        pages = [proxy("read", "room")]
        while pages[-1]["entries"]:
            pages.append(proxy("read", "room", cursor=pages[-1]["cursor"]))
        assert [entry for page in pages for entry in page["entries"]] == network.cli("read", "room")
        assert pages[-1]["last_seq"] == 505
        proved = proxy("verify", body=proxy("export", "room", from_=7, to=9))
        assert (proved["first_seq"], proved["last_seq"]) == (7, 9)


def test_a_worker_gets_its_turn_again_until_it_is_done(network: Network) -> None:
    with running(network, "--admin") as proxy:
        proxy("create", body={"name": "house"})
        proxy("create", body={"name": "lot", "app": "house"})
        everything = network.cli("read", "--app", "house")
        assert [*map(json.loads, proxy.http.get("/v1/apps/house/entries").text.splitlines())] == everything
        group = {"group": "g", "app": "house"}

        # This caller never comes back.
        absent = proxy("join", body=group | {"lease_ms": 3000})["worker"]
        assert proxy("next_turn", absent, body={})["entries"] == everything
        worker = proxy("join", body=group)["worker"]
        turn = proxy("next_turn", worker, body={})
        assert (turn["entries"], proxy("next_turn", worker, body={"done": 0})) == (everything, turn)
        assert "join again" in proxy("next_turn", absent, body={"done": 1})["error"]
        assert proxy("lag", **group)["lag"] == len(everything)
        assert proxy("next_turn", worker, body={"done": turn["turn"]})["kind"] == "ended"
        assert proxy("lag", **group)["lag"] == 0

        for places, kind in ([], "entries"), (turn["cursors"], "ended"):
            worker = proxy("join", body=group | {"own_places": True})["worker"]
            claimed = proxy("next_turn", worker, body={})
            assert (claimed["kind"], claimed["shares"]) == ("claimed", list(range(64)))
            assert (
                proxy("next_turn", worker, body={"done": claimed["turn"], "places": places})["kind"] == kind
            )
            proxy("leave", worker)


def test_a_stream_says_why_it_cannot_start(network: Network) -> None:
    network.cli("ns", "create", "room")
    backup = network.back_up("room")
    with running(network) as proxy:
        assert proxy.fate("write", "room", body=b"lost") == 2
        cursor = proxy("read", "room", from_="2")["cursor"]
        network.recover(backup)
        network.cli("ns", "resume", "room")
        assert proxy.fate("write", "room", body=b"new") == 3
        for follow in False, True:
            answer = proxy.http.get("/v1/ns/room/entries", params={"cursor": cursor, "follow": follow})
            assert (answer.status_code, "go on from the cursor" in answer.text) == (502, True)
        network.cli("ns", "trim", "room", "--below", "3@1")
        assert "read from 3" in proxy.http.get("/v1/ns/room/entries?from=2").json()["error"]


def test_a_read_starts_at_the_last_data_and_a_follow_takes_the_newest(network: Network) -> None:
    for command in "ns create lot", "write lot 1", "write lot 2", "ns close lot":
        network.cli(*command.split())
    with running(network) as proxy:
        page = proxy.http.get("/v1/ns/lot/page", params={"from": "last-data"}).json()
        assert page["entries"][0] == network.cli("read", "lot")[2]
        assert proxy.http.get("/v1/ns/lot/entries", params={"latest_ms": 50}).status_code == 400
        watch = {"latest_ms": "50", "follow": "true", "from": "2"}
        with proxy.http.stream("GET", "/v1/ns/lot/entries", params=watch) as lines:
            assert json.loads(next(lines.iter_lines())) == page["entries"][0] | {"skipped": 1}


def test_a_worker_rejects_an_entry_and_learns_of_the_close(network: Network) -> None:
    for command in "ns create lot", "ns create dead", "write lot bad", "write lot bid", "ns close lot":
        network.cli(*command.split())
    with running(network) as proxy:
        rules = {"dead_letter": "dead", "tries": 1, "closes": True, "skip_trimmed": True, "from": "earliest"}
        worker = proxy("join", body={"group": "g", "ns": "lot"} | rules)["worker"]
        turn = proxy("next_turn", worker, body={})
        taken: list[dict[str, object]] = []
        while turn["kind"] != "ended":
            is_bad = any(entry["data"] == "bad" for entry in turn["entries"])
            taken += [] if is_bad else turn["entries"] + turn["notices"]
            verdict = {"done": turn["turn"]} | ({"rejected": "no bid"} if is_bad else {})
            turn = proxy("next_turn", worker, body=verdict)
    assert [one["kind"] for one in taken] == ["create", "dead_letter", "data", "close", "closed"]
    assert json.loads(network.cli("read", "dead")[1]["data"])["error"] == "no bid"


def test_a_worker_stays_while_its_caller_gives_up_each_call(network: Network) -> None:
    network.cli("ns", "create", "lot")
    with running(network) as proxy:
        worker = proxy("join", body={"group": "g", "ns": "lot", "follow": True, "lease_ms": 8000})["worker"]
        done = {"done": proxy("next_turn", worker, body={})["turn"]}
        for _ in range(10):
            with pytest.raises(httpx.TimeoutException):
                proxy.http.post(f"/v1/workers/{worker}", json=done, timeout=1)
        assert proxy.fate("write", "lot", body=b"bid") == 2
        assert proxy("next_turn", worker, body=done)["entries"][-1]["seq"] == 2


def test_a_delete_ends_a_waiting_call_and_frees_the_shares_though_its_caller_has_gone(
    network: Network,
) -> None:
    network.cli("ns", "create", "lot")
    group = {"group": "g", "ns": "lot"}
    with running(network, timeout="1h") as proxy, ThreadPoolExecutor(1) as threads:
        worker = proxy("join", body=group | {"follow": True, "lease_ms": 3_600_000})["worker"]
        done = {"done": proxy("next_turn", worker, body={})["turn"]}
        waiting = threads.submit(proxy.http.post, f"/v1/workers/{worker}", json=done, timeout=60)
        while proxy("lag", **group)["lag"] > 0:
            pass
        with suppress(httpx.TimeoutException):
            proxy.http.delete(f"/v1/workers/{worker}", timeout=httpx.Timeout(60, read=0.001))
        assert "join again" in waiting.result().text
        while proxy("lag", **group)["workers"]:
            pass


def test_a_worker_that_has_failed_gives_back_its_place(network: Network) -> None:
    network.cli("ns", "create", "lot")
    with running(network) as proxy:
        for run in range(33):
            worker = proxy("join", body={"group": f"g{run}", "ns": "lot", "tries": 1})["worker"]
            turn = proxy("next_turn", worker, body={})
            while "turn" in turn:
                turn = proxy("next_turn", worker, body={"done": turn["turn"], "rejected": "it is bad"})
            assert turn["code"] == "held"
            proxy("leave", worker)


def test_so_does_one_that_has_ended_and_is_not_deleted(network: Network) -> None:
    network.cli("ns", "create", "lot")
    with running(network) as proxy:
        for _ in range(33):
            worker = proxy("join", body={"group": "g", "ns": "lot", "lease_ms": 3_600_000})["worker"]
            turn = proxy("next_turn", worker, body={})
            while turn["kind"] != "ended":
                turn = proxy("next_turn", worker, body={"done": turn["turn"]})


def test_a_worker_answers_its_claim_with_the_places_of_a_large_app(network: Network) -> None:
    network.cli("ns", "create", "lot")
    own = network.cli("ns", "show", "lot")[0]["ns"]
    places = [f"{number:064x}:1:{number:064x}" for number in range(100_000)]
    with running(network) as proxy:
        worker = proxy("join", body={"group": "g", "ns": "lot", "own_places": True})["worker"]
        done = {"done": proxy("next_turn", worker, body={})["turn"]}
        assert proxy("next_turn", worker, body=done | {"places": [*places, f"{own}:1"]})["kind"] == "ended"


def test_a_gathered_writes_id_keeps_its_plus_in_a_query(network: Network) -> None:
    network.cli("ns", "create", "lot", "--batches")
    with running(network) as proxy:
        told = proxy("write_batch", "lot", body={"writes": [{"data": str(n)} for n in range(5000)]})
        number, gathered = next((n, one) for n, one in enumerate(told) if one["id"].endswith("+1"))
        again = proxy.http.post(f"/v1/ns/lot/entries?id={gathered['id']}", content=str(number)).json()
        assert (again["seq"], again["id"]) == (gathered["seq"], gathered["id"])
        assert proxy.http.post("/v1/ns/lot/entries?id=my+1", content="bid").json()["id"] == "my 1"


def test_callers_that_stall_neither_fill_its_memory_nor_stop_another(network: Network) -> None:
    network.cli("ns", "create", "room")
    with running(network) as proxy, ExitStack() as stack, ThreadPoolExecutor(8) as threads:
        payloads = [os.urandom(500_000).hex().encode() for _ in range(12)]
        list(threads.map(lambda payload: proxy.fate("write", "room", body=payload), payloads))
        request = (
            f"GET /v1/ns/room/entries HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {proxy.token}\r\n\r\n"
        )
        for _ in range(200):
            stalled = stack.enter_context(
                socket.create_connection(("127.0.0.1", urlsplit(proxy.url).port or 0))
            )
            stalled.sendall(request.encode())
        lines = proxy.http.get("/v1/ns/room/entries?from=2").text.splitlines()
        assert sorted(json.loads(line)["data"].encode() for line in lines) == sorted(payloads)
        peak_kib = int(Path(f"/proc/{proxy.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        assert peak_kib < 640 << 10


def test_one_callers_read_does_not_renew_anothers_number(network: Network) -> None:
    with running(network, "--admin") as proxy:
        ns = proxy("create", body={"name": "orders"})["ns"]
        backup = network.back_up(ns)
        assert [proxy.fate("write", ns, body=b"lost") for _ in range(2)] == [2, 3]
        network.recover(backup)
        network.cli("ns", "resume", ns)
        assert proxy.fate("write", ns, body=b"new") == 3
        assert proxy.fate("trim", ns, body={"below": 4}) == "not_yet: other_era"
        assert proxy.fate("write", ns, body=b"late", expect_seq=4) == "not_yet: other_era"
        assert proxy.fate("trim", ns, body={"below": 4}, era=1) == 4
        written = proxy("write", ns, body=b"next", expect_seq="5@1")
        assert (written["seq"], written["era"]) == (5, 1)
        page = proxy.http.get(f"/v1/ns/{ns}/page?from=5@1").json()
        assert [(entry["seq"], entry["era"]) for entry in page["entries"]] == [(5, 1)]
        assert proxy.fate("write", ns, body=b"after", expect_seq=page["cursor"]) == 6
        assert proxy.fate("trim", ns, body={"below": page["cursor"]}) == 7
        assert network.payloads(ns) == [b"after"]
        for after, told in (6, "not_yet: other_era"), ("6@1", 8):
            body = {"keys": [ALICE.public], "ungranted": True, "grants_fall_after": after}
            assert proxy.fate("revoke", ns, body=body) == told
        assert proxy.http.post(f"/v1/ns/{ns}/trim?era=0", json={"below": "9@1"}).status_code == 400
        assert "`era=1`" in proxy("delete", ns)["message"]
        assert proxy.fate("delete", ns, era=page["cursor"]) == 9


def test_a_restarted_proxy_keeps_the_era_of_a_repeat(network: Network) -> None:
    with running(network, "--admin") as proxy:
        ns = proxy("create", body={"name": "orders"})["ns"]
        backup = network.back_up(ns)
        assert proxy.fate("write", ns, body=b"lost") == 2
        assert proxy.fate("trim", ns, body={"below": 3}, id="archived") == 3
    network.recover(backup)
    network.cli("ns", "resume", ns)
    with running(network, "--admin") as proxy:
        assert proxy.fate("trim", ns, body={"below": 3}, id="archived") == "not_yet: other_era"
        assert proxy.fate("write", ns, body=b"another caller's") == 3
        assert proxy.fate("trim", ns, body={"below": 4}) == "not_yet: other_era"


def test_it_creates_the_same_names_and_ignores_no_option(network: Network) -> None:
    with running(network, "--admin") as proxy:
        for name, fault in NAMES:
            assert proxy.http.post("/v1/ns", json={"name": name}).status_code == (400 if fault else 200), name
        calls: list[tuple[str, Any]] = [
            ("/v1/ns/lot/entries?expectSeq=2", "bid"),
            ("/v1/ns/lot/batch?expect_seq=2", {"writes": [{"data": "bid"}]}),
            ("/v1/ns/lot/batch", {"writes": [{"data": "bid", "expect_seq": 2}]}),
            ("/v1/ns/lot/trim", {"below": 2, "era": 1}),
            ("/v1/ns/lot/close", {"expect_seq": 9}),
        ]
        assert [proxy.http.post(path, json=body).status_code for path, body in calls] == [400] * len(calls)
        assert proxy.http.request("DELETE", "/v1/ns/lot", json={"expect_seq": 9}).status_code == 400
        assert len(network.log("lot")) == 1


def test_grants_bans_and_invitations_for_a_whole_app(network: Network) -> None:
    with running(network, "--admin", "--all-keys") as proxy:

        def bids(key: str, **query: Any) -> list[str]:
            written = [proxy("write", lot, body=b"bid", key=key, **query) for lot in lots]
            return [one["reason"] or one["outcome"] for one in written]

        for name in "alice", "bob", "guest", "stranger":
            proxy("new_key", body={"name": name})
        house, lots = proxy("create", body={"name": "house"})["ns"], ["old", "new"]
        proxy("create", body={"name": "old", "app": "house"})
        granted = proxy("app_grant", "house", body={"keys": ["alice", "bob"]})
        assert (granted["outcome"], granted["ns"], granted["seq"]) == ("saved", house, None)
        assert proxy("app_revoke", "house", body={"keys": ["alice"]})["outcome"] == "saved"
        proxy("create", body={"name": "new", "app": "house"})
        assert (bids("alice"), bids("bob")) == (["revoked"] * 2, ["saved"] * 2)

        [invitation] = proxy("app_invite", "house", body={"keys": ["guest"]})
        assert bids("guest", invitation=invitation) == ["saved"] * 2
        proxy("revoke", "house", body={"keys": ["bob"], "ungranted": True})
        assert proxy("app_sync", "house")["outcome"] == "saved"
        assert bids("bob") == ["revoked"] * 2

        before = network.log("house")
        calls: list[tuple[str, Any, int]] = [
            ("grants", {"keys": ["alice"]}, 409),
            ("grants?key=guest", {"keys": ["stranger"]}, 403),
            ("revocations?key=guest", {"keys": ["stranger"]}, 403),
            ("revocations", {"keys": ["stranger"]}, 400),
            ("revocations", {"keys": []}, 400),
            ("revocations", {"keys": ["guest"], "grants_fall_after": 0}, 400),
            ("grants", {"keys": ["guest"], "role": "admin"}, 400),
            ("grants", {"keys": ["guest"], "roles": []}, 400),
            ("grants?expect_seq=2", {"keys": ["guest"]}, 400),
            ("invitations", {"keys": ["guest"], "may_read": True}, 400),
            ("sync", {"keys": ["guest"]}, 400),
        ]
        for path, body, status in calls:
            assert proxy.http.post(f"/v1/apps/house/{path}", json=body).status_code == status, (path, body)
        assert network.log("house") == before

        assert proxy.fate("create", body={"name": "own", "app": house}, key="bob") == "not_yet: not_entitled"
        bob = next(key["key"] for key in proxy("list_keys") if key["name"] == "bob")
        own = keelway.namespace_id(network.id, bob, "own")
        assert proxy.fate("write", own, body=b"", key="bob") == "not_yet: no_namespace"


def test_a_ban_that_misses_a_lot_says_which(network: Network) -> None:
    with running(network, "--admin", "--all-keys") as proxy:
        proxy("new_key", body={"name": "seller"})
        house = proxy("create", body={"name": "house"})["ns"]
        foreign = proxy("create", body={"name": "foreign"}, key="seller")["ns"]
        proxy("grant", "house", body={"keys": ["seller"]})
        listed = proxy("write", "house", body=json.dumps({"ns": foreign}).encode(), key="seller")["seq"]
        proxy("create", body={"name": "lot", "app": "house", "settings": {"open": True}})
        for ns, reason in (foreign, "not_entitled"), (house, "trimmed"):
            answer = proxy.http.post("/v1/apps/house/revocations", json={"keys": ["seller"]})
            told = answer.json()
            assert (answer.status_code, told["outcome"], told["reason"]) == (403, "not_yet", reason)
            assert told["ns"] == ns
            assert ns in told["message"]
            assert proxy.fate("write", "lot", body=b"bid", key="seller") == "refused: revoked"
            proxy("trim", "house", body={"below": listed + 1})


def test_a_ban_without_a_majority_is_unknown(network: Network) -> None:
    network.cli("ns", "create", "lot", "--app", "house", "--open")
    with running(network, "--admin", timeout="2s") as proxy:
        network.freeze(*network.urls)
        for ungranted in False, True:
            ban = {"keys": [ALICE.public], "ungranted": ungranted}
            answer = proxy.http.post("/v1/apps/house/revocations", json=ban, timeout=60)
            assert (answer.status_code, answer.json()["outcome"]) == (504, "unknown")


def test_an_atomic_batch_is_ordered_and_safe_to_repeat(network: Network) -> None:
    with running(network, "--admin") as proxy:

        def atomic(count: int, **query: Any) -> int | str:
            entries = [{"data": str(n)} for n in range(count - 1)] + [{"data_b64": "/w=="}]
            return proxy.fate("write_atomic", "orders", body={"entries": entries}, **query)

        assert proxy.fate("create", body={"name": "orders"}) == 1
        assert atomic(3) == "not_yet: no_batches"
        assert proxy.fate("set_", "orders", body={"batches": True}) == 2
        assert [atomic(3, id="order 1", expect_seq=3) for _ in range(2)] == [3, 3]
        assert atomic(2, expect_seq=3) == "refused: seq_passed"
        assert atomic(1025) == "refused: too_large"
        assert proxy.http.post("/v1/ns/orders/atomic", json={"entries": []}).status_code == 400
        entries = proxy("read", "orders", from_="4")["entries"]
        assert [(entry["seq"], entry["batch"]) for entry in entries] == [
            (seq, {"first": 3, "last": 5}) for seq in (4, 5)
        ]
    assert network.payloads("orders") == [b"0", b"1", b"\xff"]


def test_withdrawals(network: Network) -> None:
    for name in "bob", "stranger":
        network.cli("key", "new", name)
    bob = {"keys": ["bob"]}
    with running(network, "--admin", "--all-keys") as proxy:

        def bid() -> int | str:
            return proxy.fate("write", "room", body=b"bid", key="bob")

        proxy("create", body={"name": "house"})
        proxy("create", body={"name": "room", "app": "house"})
        assert proxy.fate("grant", "room", body=bob | {"roles": ["reader", "writer"]}) == 2
        assert proxy.fate("withdraw", "room", body=bob, key="bob") == "not_yet: no_withdrawals"
        assert proxy.fate("set_", "room", body={"withdrawals": True}) == 3
        assert [proxy.fate("withdraw", "room", body=bob | {"roles": ["reader"]}), bid()] == [4, 5]
        assert [proxy.fate("withdraw", "room", body=bob, key="bob"), bid()] == [6, "not_yet: not_writer"]
        assert [proxy.fate("grant", "room", body=bob), bid()] == [7, 8]
        assert [proxy("app_withdraw", "house", body=bob)["outcome"], bid()] == [
            "saved",
            "not_yet: not_writer",
        ]
        for place in "ns/room", "apps/house":
            for body in {"keys": ["stranger"]}, bob | {"roles": []}:
                assert proxy.http.post(f"/v1/{place}/withdrawals", json=body).status_code == 400
