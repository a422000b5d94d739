"""A change that takes two entries stops after the first, and prints one ID. `fate` is then asked about that ID.

It must not say "saved" of a revocation that was reported as not saved, and whose key still writes.
--control: the same key alone, so that the revocation is one entry.
"""

import stresslib
from fieldnet import *

with Network() as net:
    net.create("lot", "--open")
    net.key("moderator")
    mallory = net.key("mallory")
    net.ok("grant", "lot", "moderator", "mallory", "--role", "admin")  # an admin may not revoke an admin
    crowd = [] if "--control" in sys.argv else [key.hex() for key in stresslib.fresh_keys(16_384)]
    (net.home / "list").write_text("\n".join([*crowd, mallory]) + "\n")
    code, (result,), _ = net.run("revoke", "lot", "--keys-from", "list", "--key", "moderator", "--ungranted")
    fate, said, _ = net.run("fate", "lot", "--id", result["id"], "--key", "moderator")
    writes = net.run("write", "lot", "still here", "--key", "mallory")[0]
finish(
    code != 0 and fate == 0,
    f"`revoke` exits {code} ({result['outcome']}); `fate` with its ID exits {fate} ({said and said[0]['message']}); the listed key's write exits {writes}",
)
