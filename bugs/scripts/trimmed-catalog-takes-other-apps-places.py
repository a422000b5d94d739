"""A reader of one app must not read another app's lots, or move their places, because its catalog was trimmed.

Two jobs run in turn, each for its own app, and keep their places in one file. The first app's catalog is trimmed, which drops
no listing. Five bids are then saved in the second app. Its job must get them, unless a job refuses the shared file.
With --recovery a recovery that loses nothing takes the trim's place. With --control there is neither.
"""

from connectorskit import *

with Network() as net:
    lots(net, "lot", app="house")
    lots(net, "order", app="shop")

    def run_both() -> list[int]:
        jobs = (("pipe", "--app", app, "--cursor", "places", "--exec", f"cat >> {app}") for app in ("house", "shop"))
        return [net.text(*job)[0] for job in jobs]

    save(net, "early", 5, "order")
    any(run_both()) and finish(False, "a job refuses the shared file")
    if "--recovery" in sys.argv and not CONTROL:
        time.sleep(1)
        copy_folders(net, "copy")
        restore(net, "copy", "house", "lot", "shop", "order")
    elif not CONTROL:
        net.ok("ns", "trim", "house", "--below", "2")
    late = set(save(net, "late", 5, "order").values())
    codes = run_both()
    house, shop = (late & set(data_in(net.home / app)) for app in ("house", "shop"))
finish(
    bool(house) or (shop != late and not any(codes)),
    f"the jobs exit {codes}; of the shop's 5 new bids, its own job gets {len(shop)} and the house's job {len(house)}",
)
