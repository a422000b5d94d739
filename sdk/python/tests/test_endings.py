"""What closing, exiting, forking and giving up a wait do to writes and reads."""

import asyncio
import os
import platform
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import keelway
import pytest
from conftest import Network
from keelway import Client

PROGRAM = """
import asyncio, multiprocessing, sys, keelway
url, network, path = sys.argv[1:]
def connect(kind=keelway.Client):
    return kind(url, network, key=keelway.Key.load(path))
def produce(client, count=20_000):
    writer = client.writer("room")
    for number in range(count):
        writer.write(f"{number:<500}")
"""


def run(client: Client, network: Network, folder: Path, body: str) -> subprocess.CompletedProcess[str]:
    assert client.key
    client.key.save(folder / "key")
    command = [sys.executable, "-c", PROGRAM + body, network.urls[0], network.id, str(folder / "key")]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize(
    "body",
    [
        "with connect() as client: produce(client)",
        "produce(connect())",
        "worker = multiprocessing.get_context('fork').Process(target=lambda: produce(connect()))\n"
        "worker.start(); worker.join()",
        "async def main():\n"
        "    writer = connect(keelway.AsyncClient).writer('room')\n"
        "    tasks = [asyncio.create_task(writer.write(f'{n:<500}')) for n in range(20_000)]\n"
        "asyncio.run(main())",
        "import threading\n"
        "def late(client): threading.main_thread().join(); produce(client)\n"
        "def work(): threading.Thread(target=late, args=[connect()]).start()\n"
        "worker = multiprocessing.get_context('fork').Process(target=work)\n"
        "worker.start(); worker.join()",
        "import threading\n"
        "def late(): threading.main_thread().join(); produce(connect())\n"
        "worker = multiprocessing.get_context('fork').Process(target=threading.Thread(target=late).start)\n"
        "worker.start(); worker.join()",
        "class Batch:\n"
        "    def __init__(self): self.writer = connect().writer('room')\n"
        "    def __del__(self):\n"
        "        for n in range(20_000): self.writer.write(f'{n}')\n"
        "batch = Batch()",
    ],
    ids=[
        "closed",
        "left open",
        "in a worker",
        "tasks left behind",
        "in a worker's thread",
        "connected late",
        "in a destructor",
    ],
)
def test_a_program_that_ends_saves_its_writes(
    body: str, client: Client, network: Network, tmp_path: Path
) -> None:
    done = run(client, network, tmp_path, body)
    assert (done.returncode, done.stderr) == (0, "")
    assert [int(entry.data) for entry in client.read("room", 2)] == list(range(20_000))


@pytest.mark.parametrize(
    ("body", "code"),
    [
        ("with connect() as client: produce(client, 1)", 1),
        ("produce(connect(), 1)", 1),
        ("client = connect(); produce(client, 1)", 1),
        ("produce(connect(), 1); sys.exit(7)", 7 if platform.libc_ver()[0] == "glibc" else 1),
        (
            "worker = multiprocessing.get_context('fork').Process(target=lambda: produce(connect(), 1))\n"
            "worker.start(); worker.join(); sys.exit(worker.exitcode)",
            1,
        ),
    ],
    ids=["closed", "dropped", "left open", "with its own status", "in a worker"],
)
def test_a_failure_that_nobody_waited_for_is_told_once(
    body: str, code: int, client: Client, network: Network, tmp_path: Path
) -> None:
    client.close_namespace("room")
    done = run(client, network, tmp_path, body)
    assert (done.returncode, done.stderr.count("the namespace is closed")) == (code, 1), done.stderr


def test_writes_of_a_later_exit_handler_are_saved(client: Client, network: Network, tmp_path: Path) -> None:
    body = """
import logging, os, socket
class Late(logging.Handler):
    def close(self):
        urls = [f"http://127.0.0.1:{silent.getsockname()[1]}", url]
        produce(keelway.Client(urls, network, key=key), 10)
silent, key, handler = socket.create_server(("127.0.0.1", 0)), keelway.Key.load(path), Late()
os.dup(silent.fileno())  # So that it outlasts the interpreter.
"""
    done = run(client, network, tmp_path, body)
    assert (done.returncode, done.stderr, client.head("room").size) == (0, "", 11)


def test_a_worker_that_connects_as_it_is_imported_saves_its_writes(
    client: Client, network: Network, tmp_path: Path
) -> None:
    (tmp_path / "bidding.py").write_text(PROGRAM + "client = connect()\ndef work(): produce(client)")
    body = f"""
sys.path.append({str(tmp_path)!r})
import bidding
worker = multiprocessing.get_context("forkserver").Process(target=bidding.work)
worker.start(); worker.join()
"""
    done = run(client, network, tmp_path, body)
    assert (done.returncode, done.stderr, client.head("room").size) == (0, "", 20_001)


def test_an_awaited_write_is_taken_at_the_call(client: Client, network: Network) -> None:
    async def main() -> None:
        async with keelway.AsyncClient(network.urls, network.id, key=client.key) as own:
            for call in own.write("room", "bid"), own.revoke("room", keelway.Key.generate().public):
                asyncio.create_task(call).cancel()

    asyncio.run(main())
    assert sorted(entry.kind for entry in client.read("room")) == ["create", "data", "revoke"]


def test_closing_keeps_quiet_about_a_failure_that_was_raised(client: Client) -> None:
    writer = client.writer("room")
    with pytest.raises(keelway.Refused):
        writer.write(bytes((1 << 20) + 1)).result()
    client.close()
    with pytest.raises(keelway.Closed):
        writer.write("late")


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_forked_childs_writer_takes_nothing(client: Client) -> None:
    writer = client.writer("room")
    if (child := os.fork()) == 0:
        try:
            writer.write("lost")
        except RuntimeError:
            client.close()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert writer.write("kept").result().seq == 2


def test_gathered_and_cancelled_writes_keep_the_order_of_their_calls(
    client: Client, network: Network
) -> None:
    async def main() -> None:
        own = keelway.AsyncClient(network.urls, network.id, key=client.key)
        async with own, own.writer("room") as writer:
            for first in range(0, 5000, 10):
                tasks = [asyncio.create_task(writer.write(str(n))) for n in range(first, first + 10)]
                tasks[4].cancel()
                await asyncio.wait(tasks)

    asyncio.run(main())
    assert [int(entry.data) for entry in client.read("room", 2)] == list(range(5000))


def test_a_flush_that_timed_out_holds_nothing_up(client: Client, network: Network) -> None:
    async def main() -> None:
        async with await keelway.connect_async(network.urls, network.id, key=client.key) as own:
            writer = own.writer("room")
            with network.frozen():
                await writer.write("one")
                with pytest.raises(asyncio.TimeoutError) as kept:
                    await asyncio.wait_for(writer.flush(), 0.05)
            await asyncio.wait_for(writer.flush(), 60)
            assert (await (await asyncio.wait_for(writer.write("two"), 60))).seq == 3
            assert kept.tb

    asyncio.run(main())


def test_closing_ends_merged_and_waiting_reads(client: Client) -> None:
    client.create("other")
    merged = keelway.merge(*(client.read(name, 2, follow=True) for name in ("room", "other")))
    bounded = client.read("room")
    threads = ThreadPoolExecutor(2)
    following = threads.submit(list, merged)
    waiting = threads.submit(client.read, "later", follow=True, wait=True)
    client.head("room")
    client.close()
    try:
        assert following.result(60) == []
        assert isinstance(waiting.exception(60), keelway.Closed)
    finally:
        merged.close()
    with pytest.raises(keelway.Closed):
        list(bounded)


def test_a_reader_may_be_asked_for_its_cursor_while_it_raises(
    client: Client, network: Network, tmp_path: Path
) -> None:
    body = """
import threading
reader, errors = connect().read([f"absent {n}" for n in range(300)], on_error=lambda e: errors.append(e)), []
consumer = threading.Thread(target=list, args=[reader])
consumer.start()
while consumer.is_alive():
    reader.cursor
print(len(errors))
"""
    assert run(client, network, tmp_path, body).stdout == "300\n"
