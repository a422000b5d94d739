"""A catalog's writer must not be able to send the owner's private namespace to the app's sink.

A seller lists a namespace of the owner's that it has no right in. The owner then pipes the app.
With --control the seller lists nothing.
"""

from connectorskit import *

with Network() as net:
    lots(net, "lot")
    private = net.ok("ns", "create", "payroll")[0]["ns"]
    save(net, "secret", 3, "payroll")
    net.ok("grant", "house", net.key("seller"))
    CONTROL or net.ok("write", net.ok("ns", "show", "house")[0]["ns"], json.dumps({"ns": private}), "--key", "seller")
    leaked = net.text("pipe", "--app", "house", "--exec", "cat")[1].count("secret")
finish(leaked > 0, f"the sink gets {leaked} of the 3 private entries")
