"""`ns create lot --close-at 1h --max-age 30d --app shop` is cut short after its closing time is saved, and repeated. Then
`ns set --close-at 90s` is repeated under its ID, as one must after `unknown`.
The control gives the same closing times as dates."""

from rightskit import *
import datetime


def when(seconds):
    at = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)
    return at.strftime("%Y-%m-%dT%H:%M:%SZ") if CONTROL else f"{seconds}s"


with Network() as net:
    net.create("shop")
    # A command that is killed leaves a prefix of its steps. These are the first two: the creation and the closing time.
    first = ("ns", "create", "lot", "--close-at", when(3600))
    net.ok(*first)
    time.sleep(0.1)
    same = net.run(*first)
    whole = net.run(*first, "--max-age", "30d", "--app", "shop")
    listed = [line["name"] for line in net.ok("app", "list", "shop")]
    age = net.ok("ns", "policy", "lot")[0]["max_age_ms"]

    ns = net.create("second")
    change = ("ns", "set", "second", "--close-at", when(90), "--id", "extend")
    saved = net.ok(*change)[0]
    time.sleep(0.1)
    again = net.run(*change)
done(
    bool(same[0] or whole[0] or again[0]) or listed != ["lot"] or not age,
    f"the same `ns create` again: {said(same)}; with its later steps: {said(whole)}, catalog {listed}, max_age {age}; "
    f"`ns set --close-at` saved at {saved['seq']}, and again under its ID: {said(again)}",
)
