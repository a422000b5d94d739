"""A revocation whose list names one key twice is saved by Python. Its retry with the command line, under the same ID and with the same list,
exits 3: "not in the log, and it never will be". With --control no key is listed twice."""

from operatorkit import *

keelway = python_sdk()
with Network() as net:
    keys = [keelway.Key.generate().public for _ in range(3)]
    keys += [] if CONTROL else keys[:1]
    with keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client:
        client.create("lot"), client.grant("lot", keys)
        first = client.revoke("lot", keys)
    code, told, _ = net.run("revoke", "lot", *keys, "--id", first.id)
finish(code != 0, f"Python was told {first}, and the retry exits {code}: {told}")
