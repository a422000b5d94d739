"""An app that keeps making lots, inviting guests and banning them, and bidders who repeat their named bids."""

import json
from contextlib import suppress

import keelway

from ..commands import attempt, end, spawn
from ..load.cli import KEY, note_result
from ..load.client import Client
from ..load.python_sdk import connect, result_of
from ..record import Attempt, Banned, clock_ms, now
from ..wire import payload_hash
from .disasters import APP, LOTS

ANY_ERA = 1000
CREATED = "created.txt"
"""The lots whose creation was begun. A recovery can lose a listing and keep its lot."""


def owner_of(client: Client) -> keelway.Key:
    return keelway.Key.from_seed(client.owner.seed)


async def repeater(client: Client) -> None:
    """Each bid has a name, and an earlier one is sent again beside it, also one that a recovery has lost."""
    bids: list[tuple[bytes, str]] = []
    async with await connect(client) as sdk:
        while client.running():
            bids.append((client.stage.ns(client.random.choice(LOTS)), client.unique()))
            for ns, name in (bids[-1], client.random.choice(bids[-300:])):
                sent = now()
                note_result(
                    client, "python", ns, name.encode(), sent, await result_of(sdk.write(ns.hex(), name, id=name))
                )
            await client.pause(0.02)


async def through_proxy(client: Client) -> None:
    process = await spawn(client, "proxy", "--key", KEY, "--timeout", "3s")
    try:
        assert process.stdout
        proxy = json.loads(await process.stdout.readline())
        while client.running():
            ns, pipeline, sent = client.stage.ns(client.random.choice(LOTS)), client.unique(), now()
            bids = [client.unique() for _ in range(20)]
            async with client.http.post(
                f"{proxy['url']}/v1/ns/{ns.hex()}/batch",
                json={"writes": [{"data": bid} for bid in bids]},
                headers={"Authorization": f"Bearer {proxy['token']}"},
                raise_for_status=True,
            ) as answer:
                for bid, result in zip(bids, await answer.json(), strict=True):
                    note_result(client, "proxy", ns, bid.encode(), sent, result, pipeline)
            await client.pause(0.3)
    finally:
        await end(process)


async def auctioneer(client: Client) -> None:
    """Each guest bids in a new lot and is banned. The last few go on trying in the newest lots."""
    owner, app = owner_of(client), client.stage.ns(APP).hex()
    lots, guests, begun = [client.stage.ns("mixed").hex()], [], []
    async with await connect(client) as sdk:
        while client.running():
            await client.pause(3)
            begun.append(client.stage.ns(name := client.unique()).hex())
            (client.stage.folder / CREATED).write_text("\n".join(begun))
            with suppress(keelway.KeelwayError):
                lots.append(await sdk.app(app, key=owner).create(name, accept_era=ANY_ERA))
                guests.append(keelway.Key.generate())
                for guest, lot in [(guest, lot) for guest in guests[-3:] for lot in lots[-3:]]:
                    invitation = sdk.app(app, key=owner).invite(guest.public, expires=clock_ms() / 1000 + 600)
                    bid, sent = client.unique().encode(), now()
                    got = await result_of(sdk.write(lot, bid, key=guest, invitation=invitation))
                    write = ("guest", lot, guest.public, got["id"] or "", payload_hash(bid).hex())
                    client.record(Attempt(*write, sent, now(), got["outcome"], got["seq"], got["reason"] or ""))
                sent, cheat = now(), guests[-1].public
                if client.random.random() < 0.5:
                    await sdk.app(app, key=owner).revoke(cheat)
                elif (await attempt(client, "app", "revoke", APP, cheat, "--ungranted", "--timeout", "3s")).code:
                    continue
                client.record(Banned(cheat, sent, now()))
