"""Additions to stresslib.py for the scripts: any kind of write, and set-up failures that exit with 2."""

import os, sys, traceback

sys.dont_write_bytecode = True
os.environ.setdefault("KEELWAY_PORTS", os.environ.get("FIELD_PORT", "22000"))
from stressmore import *

CONTROL = "--control" in sys.argv
REFUSALS = (
    "malformed too_large bad_signature wrong_network revoked issuer_revoked names_revoked_key invitation_expired "
    "closed deleted conflict seq_passed expired predecessor_lost"
).split()


def _failed(*error):
    traceback.print_exception(*error)
    print("setup failed", flush=True)
    os._exit(2)


sys.excepthook = _failed


def done(stands, finding):
    print(("FAULT: " if stands else "ok: ") + finding, flush=True)
    sys.exit(1 if stands else 0)


def ms(seconds=0):
    return int((time.time() + seconds) * 1000)


def auto(seconds=120):
    return b"\0" + u64(ms(seconds)) + os.urandom(8)


def named(text, seconds=120):
    return b"\1" + u64(ms(seconds)) + H(14, u32(len(text)), text.encode())[:16]


def signed(ns, keys, action, write_id=None, together=False, after=None):
    """`action` is data() or a change. `together` signs as the owners do, with `Signers::Owners`."""
    head = (write_id or auto()) + (b"\1" + after if after else b"\0") + b"\0"
    content = H(3, action[2:-1]) if action[0] == 0 else H(6, action)
    digest = H(4, ns, b"\1" if together else b"\0\0" + keys[0].public, head, content, b"\0")
    shares = sorted(b"\0" + key.public + key.sign(b"write", digest) for key in keys)
    return ns + head + action + (b"\1" + u32(len(shares)) + b"".join(shares) if together else b"\0" + shares[0])


def grant_role(role, keys):
    return b"\2\0" + bytes([("reader", "writer", "inviter", "admin").index(role)]) + key_list(keys)


def post(node, ns, write):
    request = urllib.request.Request(f"{node.url}/v1/ns/{ns.hex()}/writes?receipt=true", write)
    try:
        return json.load(HTTP.open(request, timeout=30))
    except urllib.error.HTTPError as error:
        return json.load(error)


def said(result):
    """One command's exit code and reason, in short."""
    code, lines, errors = result
    last = lines[-1] if lines else {}
    return f"exit {code} " + (
        f"{last.get('outcome')} {last.get('reason') or last.get('seq')}" if "outcome" in last else errors.strip()[-120:]
    )
