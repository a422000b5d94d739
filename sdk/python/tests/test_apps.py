import asyncio
import pickle

import keelway
import pytest
from conftest import Network
from keelway import Client, Key


def test_asyncio_bans_in_every_lot(network: Network) -> None:
    async def main() -> None:
        async with await keelway.connect_async(network.urls, network.id, key=Key.generate()) as client:
            await client.create("house")
            app, eve = client.app("house"), Key.generate()
            lots = await asyncio.gather(*(app.create(f"lot{at}") for at in range(8)))
            await app.grant(eve.public)
            await asyncio.gather(*(client.write(lot, "bid", key=eve) for lot in lots))
            await app.revoke(eve.public)
            for lot in [*lots, await app.create("later")]:
                with pytest.raises(keelway.Refused, match="revoked"):
                    await client.write(lot, "bid", key=eve)

    asyncio.run(main())


def test_a_failure_names_its_namespace(client: Client) -> None:
    app = client.app("room", key=Key.generate())
    with pytest.raises(keelway.NotYet, match=app.catalog) as raised:
        app.create("lot")
    assert pickle.loads(pickle.dumps(raised.value)).ns == client.namespace("room")


def test_slips_send_nothing(client: Client) -> None:
    app, keys = client.app("room"), [Key.generate().public for _ in range(2)]
    with pytest.raises(ValueError, match="at least one key"):
        app.revoke([])
    with pytest.raises(ValueError, match="role"):
        app.grant(keys, [])
    with pytest.raises(ValueError, match="threshold"):
        app.rotate(keys)
    with pytest.raises(ValueError, match="name"):
        app.create("")
    assert client.head("room").size == 1
