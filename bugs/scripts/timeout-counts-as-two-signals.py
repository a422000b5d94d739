"""`timeout 0.2 keelway write --lines` saves lines that it never reports, and does not say where to resume.

GNU `timeout` sends its one SIGTERM to the command and, microseconds later, to its process group. The command takes that for a second signal.
With --control, `timeout --foreground` leaves out the group."""

from operatorkit import *

# It also shows on many cores, in 1 to 10 runs of 100.
RUNS, CPU = 100, str(max(os.sched_getaffinity(0)))
with Network() as net:
    short = []
    for run in range(RUNS):
        net.create(lot := f"lot{run}")
        feed = subprocess.Popen(
            [sys.executable, "-uc", "import time\nwhile True: print(1); time.sleep(0.0005)"],
            stderr=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
        )
        net.children.append(feed)
        command = [
            "taskset",
            "-c",
            CPU,
            "timeout",
            *["--foreground"] * CONTROL,
            "0.2",
            BIN,
            "write",
            lot,
            "--lines",
            "--json",
        ]
        done = subprocess.run(command, stdin=feed.stdout, env=net.env, capture_output=True, text=True)
        feed.kill(), time.sleep(0.3)
        told, saved = done.stdout.count("\n"), net.ok("ns", "show", lot)[0]["last_seq"] - 1
        if saved > told:
            short.append(saved - told)
            print(f"{saved} saved, {told} reported: {done.stderr!r}")
finish(short, f"{len(short)} of {RUNS} runs saved lines with no result: {short}")
