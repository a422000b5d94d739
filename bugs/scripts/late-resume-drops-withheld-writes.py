"""`resume` "first saves" a survivor's last writes, "under their own numbers and stamps" (docs/clients.md), however late it comes.

The steps: writers fill a queue, and its owner keeps trimming. The power is cut on one follower, and a moment later on the others, which
lose their disks. The plan withholds the survivor's last writes, which were saved. Another namespace goes back to work, and the queue's owner
resumes three hours later. The script reboots the nodes with their clocks that far on, in place of waiting. It passes if each saved write
that the plan named is in the log. With --control the owner resumes after ten minutes.
A member that has loaded the seed forgets in about two runs of three, and one that has caught up always. So the script has such a one lead.

The cause: about 80 minutes after a trim, members forget the automatic IDs of the trimmed entries, also in a frozen namespace. If one of
those had a deadline as late as a withheld write's, to a quarter of a second, `Thaw::before` (crates/member/src/lead/thaw.rs) finds that this
`may_be_a_repeat`, and leaves out the rest of the tail. The `Resume` takes the first of its numbers, and says nothing.
"""

from decreekit import *

keelway = python_sdk()
LIBRARY = os.environ.get("FAKETIME_LIB") or setup_failed("set FAKETIME_LIB")
LATER = {"LD_PRELOAD": LIBRARY, "FAKETIME": "+600" if CONTROL else "+10800", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
LATER |= {"NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}


def attempt(net):
    ns, other = net.create("queue"), net.create("other")
    leader = net.leader(ns)
    survivor = next(node for node in net.nodes if node is not leader)
    lost = [node for node in net.nodes if node is not survivor]
    client, saved = keelway.connect([leader.url], net.id, key=own_key(net), timeout=3), {}
    quarters = {}

    def write(thread):
        try:
            for number in range(10**6):
                text = f"order {thread}-{number}"
                told = client.write(ns, text)
                # An automatic ID begins with its deadline.
                quarters[told.seq], saved[told.seq] = int(told.id[5:21], 16) >> 8, text
        except keelway.Unknown:
            pass

    threads = [background(write, thread) for thread in range(12)]
    time.sleep(1)
    for _ in range(20):
        time.sleep(0.05)
        client.trim(ns, max(saved.copy()))
    time.sleep(0.03)
    cut_power([survivor])
    cut_power(lost)
    [thread.join() for thread in threads]
    client.close()
    power_on(net.nodes, on_new_disks=lost)
    made = must_recover(net, nightly(net, [survivor]), resume=[other])
    held = [seq for one in made["withheld"] for seq in range(one["first_seq"], one["last_seq"] + 1) if seq in saved]
    floor = net.ok("read", ns)[0]["seq"]
    if not held or quarters[held[0]] > max(quarter for seq, quarter in quarters.items() if seq < floor):
        return
    settle(net, "after the recovery")
    new_disk(lost[0])
    time.sleep(4)
    settle(net, "after the new disk")
    time.sleep(7)
    for node in net.nodes:
        node.stop()
        reboot_notes(node)
    net.env |= LATER
    for node in net.nodes:
        node.start()
    settle(net, "after the wait")
    for _ in range(15):
        net.ok("ns", "trim", other, "--below", f"{net.ok('write', other, 'work')[0]['seq']}@1")
        time.sleep(1)
    lead(net, lost[0])
    told = net.text("ns", "resume", ns)
    log = {entry["seq"]: entry.get("data") or entry["kind"] for entry in net.ok("read", ns, "--from", held[0])}
    gone = [seq for seq in held if log.get(seq) != saved[seq]]
    for node in net.nodes:
        node.stop()
    finish(
        bool(gone),
        f"the plan withheld {len(held)} saved writes from number {held[0]}, and the log lacks {len(gone)}; "
        f"that number holds {log.get(held[0])!r}; `ns resume` exits {told[0]}: {last(told[1] + told[2])}",
    )


for _ in range(8):
    with Network(3, THREE, STILL) as network:
        attempt(network)
setup_failed("no recovery withheld a saved write of a trimmed one's age")
