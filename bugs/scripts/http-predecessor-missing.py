"""docs/http.md lists 409 `predecessor_missing` (not yet) for a write whose `after` names an ID that is not saved.

--control: the write has no `after`.
"""

from stresslib import *

try:
    with Network() as net:
        ns, key, action = net.create("lot"), net.owner, data(b"second")
        deadline = u64(int((time.time() + 120) * 1000))
        head = (
            b"\0"
            + deadline
            + os.urandom(8)
            + (b"\0" if "--control" in sys.argv else b"\1\0" + deadline + os.urandom(8))
            + b"\0"
        )
        write = (
            ns
            + head
            + action
            + b"\0\0"
            + key.public
            + key.sign(b"write", H(4, ns, b"\0\0", key.public, head, H(3, action[2:-1]), b"\0"))
        )
        word = Socket(net.nodes[0].port).submit(write)[0]
        start = now()
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"{net.nodes[0].url}/v1/ns/{ns.hex()}/writes", write, 30
            )
        except urllib.error.HTTPError as error:
            answer = error
        status, body, took = answer.status, json.load(answer), now() - start
except (RuntimeError, OSError) as error:
    print(f"setup failed: {error}")
    sys.exit(2)
stands = (body["reason"] or "saved") != word
finish(
    stands,
    f"{'FAULT' if stands else 'ok'}: the socket says {word}; HTTP says {status} {body['outcome']} {body['reason']} after {took:.1f} s",
)
