#!/usr/bin/env python3
"""Rehearses `trial.py` with five pretend machines on loopback, at a low rate.

KEELWAY_BIN and DUEL_BIN name the binaries. NATS is rehearsed too if NATS_BIN names its server.
"""

import gzip
import json
import math
import os
import random
import socket
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from trials import Json
from trials.stages import HEADING, rises
from trials.summary import RESULTS, violations
from trials.waits import by_second, merged

SITES = ["a", "a", "b", "b", "c"]
PORTS = 32
Done = subprocess.CompletedProcess[str]


@contextmanager
def free_ports() -> Iterator[int]:
    """The first of PORTS ports, below those of `keelway dev`. Listening on the port before keeps others off them."""

    def is_free(port: int) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) != 0

    while True:
        first = random.randrange(2_000, 4_900, PORTS + 1)
        try:
            claim = socket.create_server(("127.0.0.1", first))
        except OSError:
            continue
        with claim:
            if all(map(is_free, range(first + 1, first + 1 + PORTS))):
                yield first + 1
                return


class Rehearsal(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.port = self.enterContext(free_ports())

    def trial(self, index: int, label: str, *more: str) -> Done:
        flags = {
            "hosts": ",".join(f"127.0.0.1={site}" for site in SITES),
            "index": index,
            "label": label,
            "data": self.folder / "data",
            "out": self.folder,
            "listen": "127.0.0.1",
            "base-port": self.port,
            "duel": os.environ["DUEL_BIN"],
            "nodes": 2,
            "steps": "2:200,1:400",
            "bidders": 1000,
            "connections": 4,
            "readers": 7,
        }
        command = [sys.executable, str(Path(__file__).with_name("trial.py"))]
        command += [f"--{flag}={value}" for flag, value in flags.items()]
        return subprocess.run([*command, *more], capture_output=True, text=True, timeout=240, check=False)

    def in_turn(self, trials: dict[str, list[str]]) -> list[list[Json]]:
        """Each machine runs the trials back to back, as one shell line would. Returns their machines' results."""

        def machine(index: int) -> list[Done]:
            return [self.trial(index, label, *more) for label, more in trials.items()]

        with ThreadPoolExecutor(len(SITES)) as pool:
            machines = list(pool.map(machine, range(len(SITES))))
        for done in (done for machine in machines for done in machine):
            self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        for done in machines[0]:
            print(done.stdout)
            self.assertIn("read ms: p50", done.stdout)
            self.assertLess(len(done.stdout.split(HEADING)[0]), 1500)
        self.assertEqual(list((self.folder / "data").iterdir()), [])
        files = [(self.folder / label / RESULTS).read_bytes() for label in trials]
        return [json.loads(gzip.decompress(file))["machines"] for file in files]

    def assert_all_answered(self, machines: list[Json]) -> None:
        self.assertEqual([len(machine["blocks"]) for machine in machines], [2, 1, 2, 1, 1])
        self.assertEqual(len({member[:2] for member in machines[0]["committee"]["members"]}), 5)
        for machine in machines:
            sent, acks, reads = (merged(by_second([machine], kind)) for kind in ("lag", "ack", "read"))
            self.assertGreater(sent.total(), 0)
            self.assertEqual(
                (acks.total(), reads.total()), (sent.total(), sent.total() * len(machine["blocks"]))
            )
            self.assertEqual((acks[math.inf], reads[math.inf]), (0, 0))

    def test_keelway_answers_every_write_with_and_without_its_leader(self) -> None:
        keelway = ["keelway", os.environ["KEELWAY_BIN"]]
        plain, killed = self.in_turn(
            {"plain": [*keelway, "--quiet=500"], "killed": [*keelway, "--fault=kill:1"]}
        )
        self.assert_all_answered(plain)
        self.assert_all_answered(killed)
        everyday = merged(by_second(plain, "everyday"))
        self.assertGreater(everyday.total(), 0)
        self.assertEqual(everyday[math.inf], 0)
        self.assertIn("keelway_requests_total", plain[1]["after"]["m1n0"]["/metrics"])
        self.assertIn("leader_flight", rises(plain)[plain[0]["committee"]["leader"]])
        self.assertIn("killed m", str([machine["events"] for machine in killed]))

    @unittest.skipUnless("NATS_BIN" in os.environ, "NATS_BIN is not set")
    def test_nats_answers_every_write(self) -> None:
        self.assert_all_answered(self.in_turn({"nats": ["nats", os.environ["NATS_BIN"]]})[0])

    def test_one_machines_failure_ends_the_trial_on_all(self) -> None:
        def machine(index: int) -> Done:
            return self.trial(
                index, "broken", "keelway", "false" if index == 3 else os.environ["KEELWAY_BIN"]
            )

        with ThreadPoolExecutor(len(SITES)) as pool:
            for done in pool.map(machine, range(len(SITES))):
                self.assertEqual(done.returncode, 1)
                self.assertRegex(done.stderr, "FAILED: .*`false .* exited with 1")
        self.assertEqual(list((self.folder / "data").iterdir()), [])

    def test_readers_on_two_machines_must_agree(self) -> None:
        one, same, other = ({"blocks": [{"256": 1, "512": digest}]} for digest in (2, 2, 3))
        self.assertEqual(violations([one, same]), [])
        self.assertEqual(violations([one, other]), ["readers differ in the entries before 512"])


if __name__ == "__main__":
    unittest.main()
