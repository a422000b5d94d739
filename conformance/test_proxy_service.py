"""`keelway proxy` as a supervisor, a monitor and a caller that branches on errors see it."""

import resource
import socket
import time
from contextlib import ExitStack
from http.client import HTTPConnection

import httpx

from rig import Network
from test_proxy import generated, running  # noqa: F401


def test_every_error_has_a_code(network: Network) -> None:
    network.cli("ns", "create", "room")
    with running(network, "--admin") as proxy, httpx.Client(base_url=proxy.url, trust_env=False) as stranger:
        assert [proxy.fate("write", "room", body=b"bid") for _ in range(2)] == [2, 3]
        assert proxy.http.post("/v1/ns/room/trim", json={"below": 3}).status_code == 200
        answers = [
            (stranger.get("/v1/ns/room/page"), 401, "no_token"),
            (proxy.http.get("/v1/nothing"), 404, "no_such_path"),
            (proxy.http.put("/v1/ns/room/page"), 405, "wrong_method"),
            (proxy.http.get("/v1/ns/room/page?colour=red"), 400, "bad_request"),
            (proxy.http.get(f"/v1/ns/{'ab' * 32}/page"), 403, "no_namespace"),
            (proxy.http.get("/v1/ns/room/page?from=2"), 403, "trimmed"),
        ]
    for answer, status, code in answers:
        assert (answer.status_code, answer.json()["code"]) == (status, code), answer.text


def test_a_kept_connection_outlasts_a_call_whose_body_was_not_read(network: Network) -> None:
    """Unlike `httpx`, this client does not look whether a connection has been closed before it sends."""
    with running(network) as proxy:
        kept = HTTPConnection(proxy.url.removeprefix("http://"))
        for _ in range(3):
            kept.putrequest("POST", "/v1/ns/room/entries")
            kept.putheader("Content-Length", "10")
            kept.endheaders()
            with kept.getresponse() as answer:
                assert (answer.status, b"no_token" in answer.read()) == (401, True)


def test_the_usual_limit_on_open_files_does_not_limit_connections(network: Network) -> None:
    usual, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, most))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, (usual, most))
        url = httpx.URL(stack.enter_context(running(network)).url)
        resource.setrlimit(resource.RLIMIT_NOFILE, (usual, most))
        for _ in range(300):
            kept = stack.enter_context(socket.create_connection((url.host, url.port), timeout=60))
            kept.sendall(b"GET /livez HTTP/1.1\r\nHost: proxy\r\n\r\n")
            assert kept.recv(12) == b"HTTP/1.1 200"


def test_silent_connections_give_way_and_an_open_stream_does_not(network: Network) -> None:
    network.cli("ns", "create", "room")
    usual, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, (usual, most))
        proxy = stack.enter_context(running(network))
        lines = stack.enter_context(proxy.http.stream("GET", "/v1/ns/room/entries?follow=true")).iter_lines()
        url = httpx.URL(proxy.url)
        for number in range(4_500):
            silent = stack.enter_context(socket.create_connection((url.host, url.port), timeout=60))
            silent.sendall(b"GET /livez HTTP/1.1\r\nHost: pro" * (number % 2))
        assert httpx.get(f"{proxy.url}/livez", trust_env=False, timeout=60).status_code == 200
        assert proxy.fate("write", "room", body=b"a late bid") == 2
        assert any("a late bid" in line for line in lines)


def test_health_follows_the_nodes_and_metrics_count_calls(network: Network) -> None:
    network.cli("ns", "create", "room")
    with running(network) as proxy, httpx.Client(base_url=proxy.url, trust_env=False) as stranger:
        statuses = [stranger.get(path).status_code for path in ("/livez", "/readyz", "/metrics")]
        assert statuses == [200, 200, 401]
        assert proxy.fate("write", "room", body=b"bid") == 2
        proxy.http.request("INVENTED", "/v1/ns/room/entries")
        metrics = proxy.http.get("/metrics").text
        assert 'keelway_proxy_call_seconds_count{call="POST /v1/ns/{ns}/entries",status="200"} 1\n' in metrics
        assert "INVENTED" not in metrics
        network.kill(*(node["url"] for node in network.nodes()))
        while (ready := stranger.get("/readyz")).status_code == 200:
            time.sleep(0.05)
        assert (ready.status_code, ready.json()["code"]) == (503, "not_ready")
        assert stranger.get("/livez").status_code == 200
        assert "keelway_proxy_connected 0\n" in proxy.http.get("/metrics").text
