"""In a network of three, one wrong clock makes `doctor` tell both other operators that their own machine's clock is wrong.

n2 boots an hour ahead. With --control it boots with the right time.
"""

from operatorkit import *

with Network() as net:
    n1, n2, n3 = net.nodes
    n2.stop(), reboot_notes(n2)
    fake = {"LD_PRELOAD": os.environ["FAKETIME_LIB"], "FAKETIME": "+3600", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}  # fmt: skip
    n2.start(env=None if CONTROL else fake) or setup_failed("n2 did not start")
    time.sleep(8)
    print(net.text("status")[1])
    findings = [net.run("node", "doctor", "--config", node.config)[1] for node in (n1, n3)]
    said = [one["message"] for lines in findings for one in lines if one["check"] == "clock" and not one["ok"]]
    n2.stop()
    for name in (f"faketime_shm_{n2.child.pid}", f"sem.faketime_sem_{n2.child.pid}"):
        Path("/dev/shm", name).unlink(missing_ok=True)
finish(any("this machine" in text for text in said), f"doctor on n1 and n3, whose clocks are right, says {said}")
