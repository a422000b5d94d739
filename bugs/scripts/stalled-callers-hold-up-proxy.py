"""Callers of `keelway proxy` that do not take their answers must not hold up another caller's read.

600 callers ask for 16 entries of 1 MB, and read nothing. Another then reads a namespace of one small entry.
With --control the 600 connect, and ask for nothing.
"""

from urllib.parse import urlsplit

from operatorkit import *

with Network() as net:
    net.create("files"), net.create("notes")
    net.ok("write", "files", "--lines", "--timeout", "60s", stdin=("x" * 1_000_000 + "\n") * 16)
    net.ok("write", "notes", "hello")
    proxy = json.loads(
        net.spawn("proxy", "--json", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline()
    )
    url, bearer = urlsplit(proxy["url"]), f"Bearer {proxy['token']}"
    request = f"GET /v1/ns/files/entries HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: {bearer}\r\n\r\n"
    callers = [socket.socket() for _ in range(600)]
    for caller in callers:
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        caller.connect((url.hostname, url.port))
        CONTROL or caller.sendall(request.encode())
    time.sleep(3)
    began = time.monotonic()
    status, _ = get(f"{proxy['url']}/v1/ns/notes/entries", 60, Authorization=bearer)
    took = time.monotonic() - began
finish(status != 200 or took > 10, f"after {took:.0f} s the other caller's read has {status or 'no answer'}")
