"""A lost node that returns must archive and rejoin, even if it knows of a change of stewards that the recovery lost.

After the nightly backup a second steward's key is added. The power fails, n2 and n3 lose their disks, and n1 is named
lost. The steward recovers, and repeats the change as step 6 says. n1 then returns.
With --control the backup is made after the change.
"""

from decreekit import *

with Network(3, THREE, STILL) as net:
    away, *emptied = net.nodes
    net.create("orders")
    saved = save(net, "old", 5)
    files = [] if CONTROL else nightly(net, emptied)
    rotation = ("ns", "rotate", net.id, "steward", net.key("deputy"), "--threshold", "1", "--key", "steward")
    net.ok(*rotation)
    files = files or nightly(net, emptied)
    save(net, "omitted", 20)
    time.sleep(7)
    cut_power(net.nodes)
    power_on(emptied, on_new_disks=emptied)
    code, made, why = make_plan(net, files, "--lost", away.name)
    code and setup_failed(why)
    made["threshold"] > 1 and net.ok("sign", "plan", "--key", "deputy")
    (why := carry_out(net, "orders")) and setup_failed(why)
    CONTROL or net.ok(*rotation)

    power_on([away])
    is_back = wait(
        lambda: b"omitted 19" in archived([away]) and get(f"{away.url}/v1/ns/{net.id}/head", 3)[0] == 200, 60
    )
    print(net.text("status")[1], *complaints(away)[-2:], sep="\n")
    eras = [seat["generation"] >> 32 for seat in away.status()["replicas"]]
finish(
    not is_back,
    "n1 has archived and rejoined" if is_back else f"after 60 s n1 has not rejoined, and holds seats of eras {eras}",
)
