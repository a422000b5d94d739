"""An app's cursor file must mean the same without its last line end, as the SDKs give a cursor and editors save one.

With --control the file stays as it is.
"""

from restorekit import *

with Network() as net:
    net.create("orders", "--app", "shop")
    save(net, "saved", 5)
    pipe, file = ("pipe", "--app", "shop", "--cursor", "places", "--exec", "cat"), net.home / "places"
    net.ok(*pipe)
    if not CONTROL:
        file.write_text(file.read_text().strip())
    code, out, why = net.text(*pipe)
finish("saved" in out, f"the second run exits {code}, and gives {out.count('saved')} of the 5 entries again. {why}")
