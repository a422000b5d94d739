"""Who runs in which process."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any

from . import (
    batches,
    cli,
    council,
    hall,
    http,
    lots,
    oddities,
    readers,
    retention,
    rush,
    shifts,
    tenants,
    typescript_sdk,
    workers,
    writers,
)
from .client import ROOMS, Client, Place, Stage, perform

ROAMERS = 3

Part = Callable[[Client], list[Awaitable[None]]]
Follower = Callable[[Client, bytes, Place], Coroutine[Any, Any, None]]


def _follow(client: Client, name: str, follower: Follower) -> Awaitable[None]:
    ns, at = client.stage.ns(name), Place()
    return client.follow_to_end(ns, f"{follower.__module__} follower", follower(client, ns, at), at)


def bids(client: Client) -> list[Awaitable[None]]:
    return [
        writers.steady(client, "auction", client.stage.rate * 0.6),
        writers.revocations(client, "auction"),
    ]


def _surge(client: Client, name: str) -> Awaitable[None]:
    """Takes a namespace past the rate at which followers forward its writes, and now and then back below it."""
    return writers.steady(client, name, client.stage.rate * 0.5, rests=True)


def auction_surge(client: Client) -> list[Awaitable[None]]:
    return [_surge(client, "auction")]


def hall_surge(client: Client) -> list[Awaitable[None]]:
    return [_surge(client, "hall")]


def rooms(client: Client) -> list[Awaitable[None]]:
    names = [*ROOMS, "private"]
    return [writers.steady(client, name, client.stage.rate * 0.4 / len(names)) for name in names]


def races(client: Client) -> list[Awaitable[None]]:
    return [
        *(writers.conflicts(client), writers.expected_numbers(client), writers.chains(client)),
        *(writers.revocations(client, "door"), writers.lots(client), readers.expelled(client)),
        *(readers.hopper(client), http.poster(client), cli.writer(client), cli.lines(client)),
    ]


def followers(client: Client) -> list[Awaitable[None]]:
    def events(client: Client, ns: bytes, at: Place) -> Coroutine[Any, Any, None]:
        return http.events(client, ns, client.token(client.owner, ns), at)

    def latest(client: Client, ns: bytes, at: Place) -> Coroutine[Any, Any, None]:
        return http.events(client, ns, None, at, is_latest=True)

    return [
        *(_follow(client, name, latest) for name in ("mixed", ROOMS[1])),
        *(_follow(client, name, events) for name in ("auction", "private", "hall")),
        *(_follow(client, name, http.ranges) for name in ("door", ROOMS[0])),
        *(_follow(client, name, cli.follower) for name in ("auction", "private", "hall")),
    ]


def hall_writers(client: Client) -> list[Awaitable[None]]:
    return [hall.speakers(client)]


def ushers(client: Client) -> list[Awaitable[None]]:
    return [hall.ushers(client), hall.roll_call(client)]


class Seat:
    """The hall's reader on one node. Each has a process, since all of them together need most of a core."""

    def __init__(self, node: int) -> None:
        self.node, self.__name__ = node, f"seat-{node}"

    def __call__(self, client: Client) -> list[Awaitable[None]]:
        ns, url, at = client.stage.ns("hall"), client.stage.urls[self.node], Place()
        return [client.follow_to_end(ns, f"reader on {url}", hall.seated(client, self.node, at), at)]


def odd_writers(client: Client) -> list[Awaitable[None]]:
    return [oddities.forgers(client), oddities.ledger(client)]


def bidders_of_lots(client: Client) -> list[Awaitable[None]]:
    return [lots.lots(client) for _ in range(4)]


def governors(client: Client) -> list[Awaitable[None]]:
    return [council.councils(client), retention.retention(client)]


def batchers(client: Client) -> list[Awaitable[None]]:
    return [batches.steady(client, name) for name in batches.STEADY]


def racing_batchers(client: Client) -> list[Awaitable[None]]:
    races = (batches.conflicts, batches.expected_numbers, batches.revocations, batches.switches)
    return [race(client) for race in (*races, batches.forgers, batches.reel)]


def shift_workers(client: Client) -> list[Awaitable[None]]:
    return [shifts.shifts(client, name) for name in ("private", "reel", "rush" if client.stage.rush else "hall")]


def ticket_holders(client: Client) -> list[Awaitable[None]]:
    return [tenants.tenants(client, withdraws) for withdraws in (False, False, True)]


def group_workers(client: Client) -> list[Awaitable[None]]:
    return [workers.play(client)]


class Rusher:
    """One process's share of the rush."""

    def __init__(self, number: int, rate: float) -> None:
        self.number, self.rate, self.__name__ = number, rate, f"rusher-{number}"

    def __call__(self, client: Client) -> list[Awaitable[None]]:
        return [rush.rush(client, self.number, self.rate)]


class Scribe:
    """Puts one stretch of a long log on record."""

    def __init__(self, ns: bytes, start: int, end: int) -> None:
        self.ns, self.start, self.end, self.__name__ = ns, start, end, f"scribe-{ns.hex()[:12]}-{start}"

    def __call__(self, client: Client) -> list[Awaitable[None]]:
        return [self._copy(client)]

    async def _copy(self, client: Client) -> None:
        await client.put_on_record(self.ns, self.start, self.end)


def rush_races(client: Client) -> list[Awaitable[None]]:
    return [writers.revocations(client, "rush")]


def rush_follower(client: Client) -> list[Awaitable[None]]:
    return [_follow(client, "rush", cli.follower)]


def python_writers(client: Client) -> list[Awaitable[None]]:
    from . import python_sdk

    return [python_sdk.writers(client)]


def python_followers(client: Client) -> list[Awaitable[None]]:
    from . import python_sdk

    return [_follow(client, name, python_sdk.follower) for name in ("auction", "mixed", "hall")]


def python_roamers(client: Client) -> list[Awaitable[None]]:
    from . import python_sdk

    return [python_sdk.roamer(client) for _ in range(ROAMERS * client.stage.hubs)]


def typescript_roamers(client: Client) -> list[Awaitable[None]]:
    return [typescript_sdk.roamer(client) for _ in range(ROAMERS * client.stage.hubs)]


def typescript_writers(client: Client) -> list[Awaitable[None]]:
    return [typescript_sdk.writers(client)]


def typescript_followers(client: Client) -> list[Awaitable[None]]:
    return [_follow(client, name, typescript_sdk.follower) for name in ("auction", "mixed", "hall")]


Parts = tuple[list[Part], list[Part]]
"""The parts that end when the faults do, and those that then read on to the last entry."""
SDKS: dict[str, Parts] = {
    "python": ([python_writers], [python_followers, python_roamers]),
    "typescript": ([typescript_writers], [typescript_followers, typescript_roamers]),
}
SIDESHOWS: dict[str, Parts] = {
    "hall": ([hall_writers, ushers], []),
    "oddities": ([odd_writers], []),
    "lots": ([bidders_of_lots], []),
    "councils": ([governors], []),
    "surges": ([auction_surge, hall_surge], []),
    "batches": ([batchers, racing_batchers], []),
    "withdrawals": ([shift_workers], []),
    "tickets": ([ticket_holders], []),
    "workers": ([group_workers], []),
}


def parts(extras: Sequence[str], stage: Stage) -> Parts:
    chosen: list[Parts] = [([bids, rooms, races], [followers]), *((SDKS | SIDESHOWS)[name] for name in extras)]
    chosen.append(([], [Seat(node) for node in range(len(stage.seats))]))
    if count := len(stage.owed):
        chosen.append(([rush_races, *(Rusher(n, stage.rush / count) for n in range(count))], [rush_follower]))
    return [part for first, _ in chosen for part in first], [part for _, last in chosen for part in last]


def play(stage: Stage, part: Part) -> None:
    """The whole life of one process."""

    async def work(client: Client) -> None:
        jobs = part(client)
        stage.arrivals.release()
        await asyncio.gather(*map(client.reporting, jobs))

    asyncio.run(perform(stage, part.__name__, work))
