"""Part of `check`: what `keelway archive` does with partial credentials, and with refusals that SeaweedFS never gives.

One stand-in plays both the bucket and the cloud's metadata service. It takes that service's address, so this runs only
in a network namespace that has no device but loopback.
"""

import http.server
import json
import os
import socket
import subprocess
import threading

METADATA = "169.254.169.254"
KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
ROLE = {"AccessKeyId": "role", "SecretAccessKey": "role", "Token": "role", "Expiration": "2999-01-01T00:00:00Z"}

asked: list[str] = []
refusal = (400, "ExpiredToken")


class StandIn(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        asked.append(self.path)
        status, body = refusal[0], f"<Error><Code>{refusal[1]}</Code></Error>"
        if self.path.startswith("/latest/"):
            status, body = 200, json.dumps(ROLE) if self.path.endswith("/role") else "role"
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    do_PUT = do_GET

    def log_message(self, *_: object) -> None:
        pass


def refuses(code: int, words: str, variables: dict[str, str]) -> None:
    asked.clear()
    env = {name: value for name, value in os.environ.items() if name == "PATH" or name.startswith("KEELWAY_")}
    env |= {"AWS_ENDPOINT": f"http://{METADATA}", "AWS_ALLOW_HTTP": "true", **variables}
    command = ["keelway", "archive", "lot", "--to", "s3://vault", "--follow"]
    ran = subprocess.run(command, env=env, capture_output=True, text=True, timeout=120, check=False)
    assert ran.returncode == code and words in ran.stderr, (variables, asked, ran)


assert [name for _, name in socket.if_nameindex()] == ["lo"], "this needs a network namespace of its own"
subprocess.run(["ip", "address", "add", f"{METADATA}/32", "dev", "lo"], check=True)
threading.Thread(target=http.server.HTTPServer((METADATA, 80), StandIn).serve_forever, daemon=True).start()

for partial, words in [
    ({"AWS_WEB_IDENTITY_TOKEN_FILE": "token"}, "but AWS_ROLE_ARN is not"),
    ({"AWS_ROLE_ARN": "role"}, "but AWS_WEB_IDENTITY_TOKEN_FILE is not"),
    ({"AWS_CONTAINER_CREDENTIALS_FULL_URI": "http://127.0.0.1:1"}, "but AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE is not"),
    ({"AWS_ACCESS_KEY_ID": "test"}, "but AWS_SECRET_ACCESS_KEY is not"),
    ({**KEYS, "AWS_ACCESS_KEY_ID": ""}, "but AWS_ACCESS_KEY_ID is not"),
    ({"AWS_SESSION_TOKEN": "test"}, "needs credentials"),
    ({"AWS_SKIP_SIGNATURE": "0"}, "needs credentials"),
    ({"AWS_METADATA_ENDPOINT": ""}, "needs credentials"),
    ({}, "needs credentials"),
]:
    refuses(2, words, partial)
    assert not asked, (partial, asked)

refuses(2, "set AWS_ALLOW_HTTP=true", {**KEYS, "AWS_ALLOW_HTTP": "false"})
refuses(2, "begin AWS_ENDPOINT with https://", {**KEYS, "AWS_ENDPOINT": "127.0.0.1:1"})
refuses(1, "Connection refused", {**KEYS, "AWS_ENDPOINT": "http://127.0.0.1:1", "KEELWAY_TIMEOUT": "10s"})

refuses(1, "have expired", {"AWS_METADATA_ENDPOINT": f"http://{METADATA}"})
assert asked[0].startswith("/latest/"), asked

for refusal, words in [  # noqa: B007
    ((400, "ExpiredToken"), "have expired"),
    ((403, "InvalidObjectState"), "cold storage"),
    ((403, "RequestTimeTooSkewed"), "clock is wrong"),
    ((400, "AuthorizationHeaderMalformed"), "AWS_REGION"),
]:
    refuses(1, words, KEYS)
    assert len(asked) == 1, asked
