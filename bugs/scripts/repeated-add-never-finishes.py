"""An operator's deploy script runs `node add cards/*.toml` on the same 40 cards again and again. Nothing has changed, yet each run is written to the roster,
and so spends the operator's allowance. Then the operator adds one new card, and does as the error says: "repeat this in a minute". Each repeat spends
that minute's allowance on the first old card, and never reaches the new one. With --control the script has run only once."""

from concurrent.futures import ThreadPoolExecutor

from operatorkit import *

with Network(3, before_start=repair(balance=False)) as net:

    def card(number):
        (folder := net.home / f"host{number}").mkdir()
        host = f"127.0.2.{number + 1}"
        net.ok("node", "init", "--name", f"keelway-{number:03}.eu-west.tidewell.example", "--site", "eu-west-1a", "--operator", "op-n1",
               "--notes", net.notes, "--peers-listen", f"{host}:7401", "--clients-listen", f"{host}:7400", cwd=folder)  # fmt: skip
        return folder / "card.toml"

    add = lambda cards: net.run("node", "add", *cards, "--key", "op-n1", "--timeout", "20s", limit=400)
    cards, runs = [card(number) for number in range(40)], 0
    with ThreadPoolExecutor(16) as pool:
        add(cards)[0] == 0 or setup_failed("the first run failed")
        while not CONTROL and runs < 160:
            codes = [code for code, *_ in pool.map(add, [cards] * 16)]
            runs += codes.count(0)
            if any(codes):
                break
    cards.append(card(40))
    tries = []
    for rest in (0, 61, 61):
        time.sleep(rest)
        code, listed, said = add(cards)
        tries.append((code, len(listed)))
        if code == 0:
            break
    alone = add(cards[-1:])[0] if code == 0 else time.sleep(61) or add(cards[-1:])[0]
finish(
    code != 0,
    f"after {runs + 1} whole runs, (exit, cards done of 41) a minute apart: {tries}; it says {said[-130:]!r}; the new card alone then exits {alone}",
)
