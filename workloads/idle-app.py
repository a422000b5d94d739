#!/usr/bin/env python3
"""Times a worker's pass over an app with nothing new, and weighs one that follows it.

    idle-app.py BINARY [NAMESPACES] [WORKER_BINARY...]

Each worker binary, by default the first, makes three passes in turn with the others.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

PASSES = 3
GROUP = "pipe --app shop --group books --timeout 5m"


def main(binary: str, count: str = "70000", *workers: str) -> None:
    with TemporaryDirectory() as home:

        def command(words: str, program: str = binary) -> list[str]:
            return [program, *words.split(), "--json", "--home", home]

        subprocess.check_output(command("dev --detach"))
        try:
            names = "".join(f"order/{number}\n" for number in range(int(count)))
            subprocess.check_output(command("ns create - --app shop --timeout 5m"), input=names.encode())
            given = subprocess.check_output([*command(GROUP), "--exec", "cat"])
            assert given.count(b"\n") == int(count)
            for worker in PASSES * (workers or (binary,)):
                began = time.monotonic()
                with subprocess.Popen([*command(GROUP, worker), "--exec", "exit 126"]) as one:
                    _, status, used = os.wait4(one.pid, 0)
                    one.returncode = status
                assert status == 0, "the pass gave entries, or failed"
                took, busy = time.monotonic() - began, used.ru_utime + used.ru_stime
                print(
                    f"{worker}: a pass took {took:.2f} s, {busy:.2f} s of processor, {used.ru_maxrss >> 10} MB"
                )
            for worker in workers or (binary,):
                follow = [*command(GROUP, worker), "--follow", "--exec", "cat"]
                with subprocess.Popen(follow, stdout=subprocess.PIPE) as one:
                    assert one.stdout
                    time.sleep(15)
                    subprocess.check_output(command("write order/0 paid"))
                    assert json.loads(one.stdout.readline())["data"] == "paid"
                    lines = Path(f"/proc/{one.pid}/status").read_text().splitlines()
                    now, peak = (
                        int(line.split()[1]) >> 10
                        for name in ("VmRSS", "VmHWM")
                        for line in lines
                        if name in line
                    )
                    print(f"{worker}: a follow holds {now} MB, and at most {peak} MB")
                    one.terminate()
        finally:
            subprocess.run(command("dev stop"), check=False, capture_output=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
