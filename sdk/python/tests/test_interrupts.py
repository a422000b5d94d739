"""A signal handler that raises inside a reader costs no entry."""

import asyncio
import signal
from collections.abc import Iterator
from types import FrameType

import pytest
from keelway import Client, Closed, Reader

ENTRIES = 20_000


class Interrupt(BaseException):
    pass


@pytest.fixture
def reader(client: Client) -> Iterator[Reader]:
    """A timer keeps interrupting this reader's own frames, and no others."""
    with client.writer("room") as writer:
        for number in range(ENTRIES - 1):
            writer.write(str(number))

    def interrupt(_: int, frame: FrameType | None) -> None:
        if frame and frame.f_code in (Reader.__next__.__code__, Reader.__anext__.__code__):
            raise Interrupt

    inherited = signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    yield client.read("room")
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.signal(signal.SIGALRM, inherited)


def test_a_loop_that_is_interrupted_misses_nothing(reader: Reader) -> None:
    given, interrupts = [], 0
    while True:
        try:
            for entry in reader:
                given.append(entry.seq)
            break
        except Interrupt:
            interrupts += 1
    assert interrupts > 0
    assert given == list(range(1, ENTRIES + 1))


@pytest.mark.filterwarnings("ignore:coroutine 'sleep' was never awaited")
@pytest.mark.filterwarnings("ignore:coroutine 'finish' was never awaited")
def test_an_asynchronous_loop_that_is_interrupted_misses_nothing(reader: Reader) -> None:
    async def main() -> None:
        given, interrupts = [], 0
        while True:
            try:
                async for entry in reader:
                    given.append(entry.seq)
                break
            except Interrupt:
                interrupts += 1
        assert interrupts > 0
        assert given == list(range(1, ENTRIES + 1))

    asyncio.run(main())


@pytest.mark.parametrize("in_group", [False, True])
def test_a_batch_that_is_interrupted_on_its_way_comes_again(
    client: Client, monkeypatch: pytest.MonkeyPatch, in_group: bool
) -> None:
    room = client.create("room")
    client.write(client.create("house"), f'{{"ns": "{room}"}}')

    def interrupt(*_: object) -> None:
        raise Interrupt

    with client.join("books", app="house") if in_group else client.read_app("house") as batches:
        with monkeypatch.context() as patch:
            patch.setattr("keelway._apps._batch", interrupt)
            with pytest.raises(Interrupt):
                next(batches)
        assert f"{room}:1" not in batches.cursor
        assert [entry.seq for batch in batches for entry in batch.entries] == [1]


def test_closing_the_client_ends_only_follows_of_apps_quietly(client: Client) -> None:
    client.create("house")
    follows = client.read_app("house", follow=True), client.join("books", app="house", follow=True)
    read = client.read_app("house")
    client.close()
    assert [list(follow) for follow in follows] == [[], []]
    with pytest.raises(Closed):
        list(read)
