"""Ctrl-C in a Python reader's own `next` loses the entry that it had taken, and the cursor is past it.

A ledger reads 200,000 bids and is sent SIGINT, in 40 runs. Each time it saves its cursor and resumes, as a restarted program would.
The loop's variable is set before any handler can run in the program, so every gap counts, wherever the interrupt came.
--control stops the loop through a flag that the signal sets.
"""

from fieldkit import *

control = "--control" in sys.argv
keelway = python_sdk()
PROGRAM = r"""
import json, pathlib, signal, sys, time, traceback, keelway
url, network, keyfile, ns, cursor, control = sys.argv[1:]
cursor, stopping = pathlib.Path(cursor), []
signal.signal(signal.SIGINT, signal.default_int_handler)
if control == "True":
    signal.signal(signal.SIGINT, lambda *_: stopping.append(1))
with keelway.connect(url, network, key=keelway.Key.load(keyfile)) as client:
    entry, where = None, "between entries"
    with client.read(ns, follow=True, resume=cursor) as reader:
        try:
            next(reader)
            time.sleep(0.4)  # Pages come in meanwhile, as they do for any consumer that is slower than its link.
            print("reading", flush=True)
            for entry in reader:
                if stopping:
                    break
        except KeyboardInterrupt as error:
            frames = traceback.extract_tb(error.__traceback__)[1:]
            where = "in the SDK" if frames and "keelway" in frames[0].filename else "in the program"
        reader.save(cursor)
    with client.read(ns, resume=cursor) as resumed:
        following = next(resumed, None)
    print(json.dumps({"where": where, "given": entry and entry.seq, "next": following and following.seq}))
"""
with Network() as net:
    ns = net.create("lot")
    with keelway.connect(net.nodes[0].url, net.id, key=own_key(net)) as client, client.writer(ns) as writer:
        for number in range(200_000):
            writer.write(f"bid {number}")
    stops = []
    for round in range(40):
        (net.home / "lot.cursor").unlink(missing_ok=True)
        program = subprocess.Popen(
            [
                sys.executable,
                "-c",
                PROGRAM,
                net.nodes[1].url,
                net.id,
                net.home / "home/keys/me.key",
                ns,
                net.home / "lot.cursor",
                str(control),
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        net.children.append(program)
        if program.stdout.readline() != "reading\n":
            print("setup failed: the program did not start")
            sys.exit(2)
        time.sleep(0.001 + round / 10000)
        program.send_signal(signal.SIGINT)
        if not wait(lambda: program.poll() is not None, 3):
            program.kill()  # The control had read everything, and waits for more.
        elif line := program.stdout.readline():
            stops.append(json.loads(line))
    stops = [stop for stop in stops if stop["given"] and stop["next"]]
    if len(stops) < 5:
        print("setup failed: too few signals met a running reader")
        sys.exit(2)
    lost = [stop for stop in stops if stop["next"] != stop["given"] + 1]
    example = (
        f": the loop was last given {lost[0]['given']}, and the cursor resumed at {lost[0]['next']}" if lost else ""
    )
    finish(
        bool(lost),
        f"{len(lost)} of {len(stops)} stops {'between entries' if control else 'by an interrupt'} lost an entry{example}",
    )
