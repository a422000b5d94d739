"""The founder uses one key as the sole steward and as its own operator's key, and later hands the stewardship to another key.
As a mere operator, can it then retire the other operators' nodes? In the control the steward's key was a separate one."""

from rightskit import *
import fieldnet

fieldnet._next = int(os.environ["KEELWAY_PORTS"])


class Founded(fieldnet.Network):
    def key(self, name):
        if name == "op-n1" and not CONTROL:
            return shutil.copy(self.home / "home/keys/steward.key", self.home / "home/keys/op-n1.key")
        return super().key(name)


with Founded() as net:
    net.key("heir")
    net.ok("ns", "rotate", net.id, "heir", "--key", "steward")
    mine = net.ok("key", "show", "op-n1")[0]["key"]
    assert next(line["roles"] for line in net.ok("ns", "policy", net.id, "--keys") if line["key"] == mine) == [
        "inviter"
    ]
    others = [node["key"] for node in net.ok("status", "--nodes")[0]["nodes"] if node["name"] != "n1"]
    assert net.run("node", "retire", "n2", "--key", "op-n1")[0], "the roster's own rule forbids it"
    revoked = net.run("revoke", net.id, *others, "--key", "op-n1")
    left = {line["name"]: line["nodes"] for line in net.ok("operator", "list")}
done(
    0 in left.values(),
    f"an operator's revocation of the others' node keys: {said(revoked)}; nodes that are not retired: {left}",
)
