"""One site must not hold a majority because its operators typed its name in different letter cases.

Five founders are at three sites, and three of them at one, as `fra`, `FRA` and `Fra`. No committee may keep two of its three
members there. It is also right for `network found` to refuse the spellings. With --control all three type `fra`.
"""

from chorekit import *

SITES = dict(zip(("n1", "n2", "n3", "n4", "n5"), (["fra"] * 3 if CONTROL else ["fra", "FRA", "Fra"]) + ["ams", "lon"]))


class Sited(Network):
    def ok(self, *args, **how) -> list[dict]:
        if args[:2] == ("node", "init"):
            at = args.index("--site") + 1
            args = (*args[:at], SITES[args[at]], *args[at + 1 :])
        code, lines, why = self.run(*args, **how)
        if code:
            finish(False, why) if "site" in why else setup_failed(why)
        return lines


def crowded(net: Network) -> list[list[str]]:
    committees = (one["members"] for one in net.run("status")[1][0]["committees"])
    return [members for members in committees if sum(SITES[name].lower() == "fra" for name in members) > 1]


with Sited(5, THREE, repair(review_every="1s")) as net:
    is_spread = wait(lambda: not crowded(net), 30)
    left = crowded(net)
finish(not is_spread, f"{len(left)} committees have a majority at one site: {left[:3]}")
