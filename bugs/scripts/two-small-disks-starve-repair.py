"""A member of a 200 MB namespace's committee dies and is retired. Three nodes could take its seat: two whose disks are too small, each at a site
of its own and with a 24 Mbit/s link, and a large one that shares a site with a member. The repair fills the small ones in turn without end, and never
takes the large one, so the committee stays at two live members. Default settings.

With --control the large node has a site of its own."""

from smalldiskkit import *

with Net(3, before_start=own_address) as net:
    _, leader, dead = retire_a_member(net, lambda leader: {"site": leader.name})
    names, began, tried = {key_of(node): node.name for node in net.nodes}, now(), []
    while now() - began < 280 and key_of(dead) in (held := seat_of(leader))["members"]:
        for name in {names[key] for key in held["aim"] if key not in held["members"]}:
            if not tried or tried[-1][0] != name:
                tried.append((name, round(now() - began), f"term {held['term']}"))
        time.sleep(0.3)
    members = sorted(names[key] for key in seat_of(leader)["members"])
finish(
    dead.name in members,
    f"{dead.name} was retired {now() - began:.0f} s ago. The members are {members}. The repair turned to {tried}",
)
