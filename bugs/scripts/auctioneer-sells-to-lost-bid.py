"""The example's auctioneer must name the winner that the bids' log shows, or else none.

It has published a price that takes in five bids. A recovery keeps the prices, which have a committee of their own, and only the
first bid. The owner resumes both, a higher bid comes, the lot is closed, and the auctioneer is started again.
With --control the recovery keeps every bid.
"""

from closingkit import *

with Network(*THREE) as net:

    def offer(name, amount):
        net.ok("write", bids, json.dumps({"name": name, "amount": amount}))

    def price():
        return json.loads(payloads(net, prices)[-1])

    room = last_answer(in_example(net, OPEN)) or setup_failed("the lot did not open")
    bids, prices = room["bids"], room["prices"]
    net.ok("ns", "set", prices, "--own-committee")
    wait(lambda: net.ok("ns", "show", prices)[0]["own_committee"], 30) or setup_failed("no committee for the prices")
    net.ok("write", prices, json.dumps(price()))
    auctioneer = in_example(net, CONDUCT % json.dumps(room))
    offer("Ann", 100)
    night = take_backup(net, "night", bids)
    for amount in (200, 300, 400, 500):
        offer("Ben", amount)
    wait(lambda: price()["bids"] == 5, 30) or setup_failed("the auctioneer does not publish")
    auctioneer.kill()
    whole, last = take_backup(net, "whole", bids, prices), price()
    committee = net.ok("ns", "show", prices)[0]["committee"]
    net.ok("node", "backup", "prices.kwb", "--config", net.nodes[0].config, "--prefix", committee)
    recover_from(net, whole if CONTROL else night, bids, prices, flags=["prices.kwb"])
    price() == last and len(payloads(net, bids)) == (5 if CONTROL else 1) or setup_failed(
        "the recovery kept other entries"
    )
    # The last entry must be a price again: see resumed-prices-stop-auctioneer.
    net.ok("write", prices, json.dumps(last))
    offer("Cat", 900)
    net.ok("ns", "close", bids)
    auctioneer = in_example(net, CONDUCT % json.dumps(room))
    wait(lambda: auctioneer.poll() is not None, 40) or finish(True, "the auctioneer neither ends the lot nor fails")
    result, logged = price(), [tuple(json.loads(text).values()) for text in payloads(net, bids)]
winner = (result["leads"][0]["name"], result["leads"][0]["amount"]) if result["closed"] else None
finish(
    winner != ("Cat", 900) and (CONTROL or winner is not None),
    f"the log's bids are {logged}, and the lot is sold to {winner}",
)
