"""All three disks are below the reserve, and data gets `disk_full`. The two followers' operators free space, so a majority has room.
Writes must resume within seconds. With --control the leader's operator and one follower's do so."""

from shelfkit import *

with Net(3, disk_mib=800) as net:
    net.create("lot")
    for node in net.nodes:
        subprocess.run(["fallocate", "-l", "400M", node.data.parent / "other-files"], check=True)
    bid = lambda: net.run("write", "lot", "bid")[1][0]
    is_full = lambda: bid().get("reason") == "disk_full" and all(node.status()["disk_full"] for node in net.nodes)
    wait(lambda: (net.text("status"), is_full())[1], 60) or give_up("data does not get disk_full")
    time.sleep(35)
    leader = net.leader("lot")
    followers = [node for node in net.nodes if node is not leader]
    for node in [leader, followers[0]] if CONTROL else followers:
        (node.data.parent / "other-files").unlink()
    began = now()
    saved = wait(lambda: bid()["outcome"] == "saved", 90)
    waited = now() - began
finish(waited > 15, f"{waited:.0f} s after a majority had room, data {'was saved' if saved else 'still got disk_full'}")
