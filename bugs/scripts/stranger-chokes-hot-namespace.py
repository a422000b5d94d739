"""Bidders send 4,000 bids a second through one node. A key with no rights sends as many small, expired revocations that name a
predecessor. How long do the bids wait? In the control it sends expired `Close`s of the same form, at the same rate."""

from rightskit import *
import multiprocessing

RATE, SECONDS = int(os.environ.get("RATE", 4000)), 6


def paced(port, writes, start, out):
    link, sent, got, total = Socket(port), {}, [], RATE * SECONDS

    def listen():
        try:
            while True:
                got.extend((word, now() - sent[tag], now() - start) for tag, word, _ in link.answers())
        except OSError:
            pass

    threading.Thread(target=listen, daemon=True).start()
    for tag in range(total):
        if (early := start + tag / RATE - now()) > 0:
            time.sleep(early)
        sent[tag] = now()
        link.send(write_request(tag, writes[tag % len(writes)]))
    wait(lambda: len(got) >= total, 10)
    out.put(got[:])


def sign_bids(count):
    return [net.owner.write(ns, data(b"bid"), 250) for _ in range(count)]


with Network() as net:
    ns, stranger = net.create("auction"), Key()
    gateway = net.roles(ns)[1]
    with multiprocessing.get_context("fork").Pool(3) as pool:
        bids = sum(pool.map(sign_bids, [RATE * SECONDS // 3 + 1] * 3), [])
    action = b"\2\7" if CONTROL else revoke([Key().public])
    junk = [signed(ns, [stranger], action, auto(-60), after=auto(-60)) for _ in range(200)]
    answers, refusals, start = multiprocessing.Queue(), multiprocessing.Queue(), now() + 1
    spawn(paced, gateway.port, bids, start, answers), spawn(paced, gateway.port, junk, start, refusals)
    got, _ = answers.get(timeout=60), refusals.get(timeout=60)
    waits = sorted(took * 1000 for word, took, _ in got if word == "saved")
    in_time = sum(word == "saved" and at < SECONDS + 0.5 for word, _, at in got)
median = waits[len(waits) // 2]
done(
    median > 500,
    f"{in_time} of {RATE * SECONDS} bids were saved within {SECONDS + 0.5} s, and {len(waits)} within {SECONDS + 10} s; "
    f"their median wait was {median:.0f} ms",
)
