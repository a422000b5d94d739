"""An app's bans must reach its lots in a network that was once recovered.

A recovery loses nothing. Later the house revokes a desk in the catalog with `--grants after N`, and then bans a cheat
in the whole app, from another home and from TypeScript. With --control there is no recovery.
"""

from closingkit import *

TYPESCRIPT = 'await client.app("%s").revoke(["%s"]).catch((error) => console.log(String(error))); process.exit();'
APPS = ("command", "typescript")

with Network(*THREE) as net:
    desk, cheat, urls = net.key("desk"), net.key("cheat"), [node.url for node in net.nodes]
    catalogs = [net.create(app) for app in APPS]
    lots = {app: net.create(f"{app}-lot", "--app", app) for app in APPS}
    spaces = [*catalogs, *lots.values()]
    CONTROL or recover_from(net, take_backup(net, "night", *spaces), *spaces)
    for app, lot in lots.items():
        net.ok("app", "grant", app, desk, "--role", "inviter")
        net.ok("app", "grant", app, cheat)
        for _ in range(3):
            net.ok("write", lot, "bid", "--key", "cheat")
        granted = net.ok("grant", app, net.key(f"clerk-{app}"))[0]
        net.ok("revoke", app, desk, "--grants", "after", f"{granted['seq']}@{granted.get('era', 0)}")
    home = shutil.copytree(net.home / "home", net.home / "moderator")
    for _ in range(2):
        print(net.text("app", "revoke", "command", cheat, "--home", home))
        print(node_program(net, urls, TYPESCRIPT % ("typescript", cheat)).communicate(timeout=70)[0])
    taken = [app for app, lot in lots.items() if bid(net, lot, "bid", "--key", "cheat")["outcome"] == "saved"]
finish(bool(taken), f"after two bans by each client, the cheat's bid is saved in {taken}")
