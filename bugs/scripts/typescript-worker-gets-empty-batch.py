"""A TypeScript worker that was written for 0.5.0, where each of a group's batches has entries, must still work.

A lot keeps 2 s of data and gets steady bids. Five new groups each run a program that looks at the last entry of each batch.
With --control the lot keeps all its data.
"""

import threading

from connectorskit import *

SDK = Path(os.environ["KEELWAY_TS"]) / "dist/src"
PROGRAM = f"""
import {{ connect }} from "{SDK}/index.js";
import {{ profile }} from "{SDK}/node.js";
const client = await connect(await profile());
for await (const batch of await client.join(process.argv[1], {{ app: "house" }})) console.log(batch.entries.at(-1).seq);
await client.close();
"""

with Network() as net:
    net.create("lot", "--app", "house", *([] if CONTROL else ["--max-age", "2s"]))
    writer = net.spawn("write", "lot", "--lines", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
    is_over = threading.Event()

    def bid() -> None:
        while not is_over.wait(0.005):
            writer.stdin.write(b"bid\n")

    (bidder := threading.Thread(target=bid, daemon=True)).start()
    time.sleep(4)
    how = {"env": net.env, "capture_output": True, "text": True, "timeout": 60}
    runs = [subprocess.run(["node", "--input-type=module", "-e", PROGRAM, f"mail{n}"], **how) for n in range(5)]
    is_over.set()
    bidder.join()
crashes = sum("reading 'seq'" in run.stderr for run in runs)
crashes or any(run.stdout for run in runs) or setup_failed(f"no batch came: {runs[0].stderr[-200:]}")
finish(crashes > 0, f"{crashes} of 5 workers crash on a batch with no entries")
