"""`write --lines` gets lines that end in a carriage return alone, with one line feed somewhere in the input. Are they refused
before anything is sent? The control has no line feed."""

from rightskit import *

with Network() as net:
    joined = []
    for number, text in enumerate([b"a\rb\rc\r"] if CONTROL else [b"a\rb\rc\r\n", b"a\rb\rc\n", b"header\na\rb\rc\r"]):
        ns = net.create(f"lot{number}").hex()
        code, lines, errors = net.run("write", ns, "--lines", stdin=text)
        saved = [
            net.text("read", ns, "--from", line["seq"], "--to", line["seq"], "--raw").stdout
            for line in lines
            if line["seq"]
        ]
        print(text, "exit", code, saved, errors.strip())
        joined += [payload for payload in saved if b"\r" in payload]
done(bool(joined), f"entries saved with bare carriage returns in them: {joined}")
