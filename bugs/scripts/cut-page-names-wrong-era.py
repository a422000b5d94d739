"""The `next` and `era` of an HTTP answer that was cut short must be a place from which a reader can go on.

Readers with a short `timeout` page through a recovered namespace. Some answers end among the entries of the first era. A second
recovery keeps all of those, so these readers have lost nothing. With --control their answers end by `limit` instead.
"""

from closingkit import *

with Network(*THREE) as net:
    ns = net.create("orders", "--public")
    kept = max(save(net, "s" * 20_000, 150))
    backup = take_backup(net, "nightly", ns)
    recover_from(net, backup, ns)
    url, places, end = f"{net.nodes[0].url}/v1/ns/{ns}/entries", [], time.monotonic() + 40
    gaps = []

    def page() -> None:
        while time.monotonic() < end and len(places) < 200:
            for ms in (1, 2, 3, 4, 5, 6, 8, 10, 13, 17, 25, 40):
                code, body = get(f"{url}?from={60 + ms}&era=0&" + (f"limit={ms}" if CONTROL else f"timeout={ms}ms"))
                if code != 200:
                    continue
                answer = json.loads(body)
                if [entry["seq"] for entry in answer["entries"]] != list(range(60 + ms, answer["next"])):
                    gaps.append(
                        f"an answer from {60 + ms} has {len(answer['entries'])} entries, and its `next` is {answer['next']}"
                    )
                if answer["next"] <= kept + 1:
                    places.append((answer["next"], answer.get("era", 0)))

    for reader in [background(page) for _ in range(8)]:
        reader.join()
    gaps and finish(True, gaps[0])
    short = json.loads(get(f"{url}?from=60&era=0&limit=5")[1])
    places.append((short["next"], short.get("era", 0)))
    whole = json.loads(get(f"{url}?from=60&era=0")[1])
    recover_from(net, backup, ns)
    code, body = get(f"{url}?from={whole['next']}&era={whole.get('era', 0)}")
    code == 409 or finish(True, f"a reader that holds a lost entry gets {code}")

    def go_on(seq: int, era: int) -> tuple[int, str]:
        ask = lambda: (got := get(f"{url}?from={seq}&era={era}&limit=1"))[0] in (200, 409) and got
        return wait(ask, 30) or finish(True, f"a reader that lost nothing cannot go on from {seq} in era {era}")

    answers = {place: go_on(*place) for place in set(places)}
    wrong = [place for place in places if answers[place][0] == 409]
wrong and print(f"from {wrong[0][0]} in era {wrong[0][1]}: {answers[wrong[0]][1]}")
finish(bool(wrong), f"{len(wrong)} of {len(places)} readers that lost nothing are told to undo entries")
