"""One node whose disk is full of data that is all in use. It then gets only what a full disk is promised to take: requests that add
no entry, and now and then a revocation. Does it stay up? One saved grant is repeated, as the quickest stand-in for millions of
reads, which leave the same garbage in the journal. --control leaves the revocations out.
To keep the disk small, another program takes free space down to LEFT MiB. DISK=9300 LEFT=512 needs no such program."""

from shelfkit import *
import stresslib as raw

DISK, LEFT = int(os.environ.get("DISK", 5300)), int(os.environ.get("LEFT", 280))
with Net(1, disk_mib=DISK) as net:
    node, client, start = net.nodes[0], net.client(timeout=30), now()
    client.create("archive")
    room, keys, link = bytes.fromhex(client.create("room")), raw.fresh_keys(16384), raw.Socket(node.client)
    owner = raw.Key(bytes.fromhex((net.home / "home/keys/me.key").read_text().strip()))
    grant = owner.write(room, raw.grant(keys))
    link.submit(grant)[0] == "saved" or give_up("the grant")
    try:
        with client.writer("archive") as writer:
            while now() < start + 120 * DISK / 5300:
                writer.write(bytes(1 << 20))
        give_up("the disk did not fill in time")
    except keelway.WriteError as error:
        error.reason == "disk_full" or give_up(error)
    if free_mib(node) > LEFT:
        subprocess.run(["fallocate", "-l", f"{free_mib(node) - LEFT}M", node.data.parent / "other-program"], check=True)
    print(f"disk_full after {used_mib(node)} MiB in {now() - start:.0f} s; {free_mib(node)} MiB free", flush=True)
    link, start, least, repeats, revoked = raw.Socket(node.client), now(), LEFT, 0, 0
    while node.alive() and repeats < 4 * LEFT and now() < start + 50 * LEFT / 280:
        link.submit(grant, 5)
        if repeats % 40 == 0 and not CONTROL:
            revoked += link.submit(owner.write(room, raw.revoke([keys[repeats]])), 5)[0] == "saved"
        time.sleep(max(0, start + repeats / 40 - now()))
        repeats, least = repeats + 1, min(least, free_mib(node))
    dead = wait(lambda: not node.alive(), 1)
    print(
        f"{repeats} repeats and {revoked} revocations in {now() - start:.0f} s; least free {least} MiB; exit {node.child.poll()}"
    )
    if dead:
        print(last_line(node))
        node.start()
        wait(lambda: not node.alive(), 8)
        read = net.run("read", "archive", "--to", "2", "--timeout", "3s")[0]
        print(
            f"started again: exit {node.child.poll()}, {free_mib(node)} MiB free, a read exits {read};", last_line(node)
        )
    elif repeats < 2.4 * LEFT:
        give_up("too few requests to tell")
    finish(
        dead,
        f"with no data written, the full node {'used up its reserve and exited' if dead else 'stayed up'} (least free {least} MiB)",
    )
