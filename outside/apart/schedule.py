#!/usr/bin/env python3
"""Prints the drill's timed faults, or carries them out through a program of yours. README.md has the verbs."""

import argparse
import subprocess
import time
from collections.abc import Iterator

Step = tuple[float, str]
"""Seconds from the start of the benchmark's measured load, and a verb with its arguments."""

FIRST_S, GAP_S, AIM_S = 10, 12, 3
ALL = "0,1,2,3,4,5"
"""Machines 0 and 1 are operator1's. Each later machine N is operatorN's."""

LOSES_POWER, CUT_OFF, ONE_WAY = (2, 3, 4), (3, 4, 5), (4, 5, 2)
SPLITS = ("0,1,2 3,4 5", "0,1,2 3,4,5", "0,2,4 1,3,5")
BARE_MAJORITIES = ("0,1,2 3,4,5", "0,1,5 2,3,4", "0,1,3 2,4,5")


def _rest(machine: int) -> str:
    return ",".join(other for other in ALL.split(",") if other != str(machine))


def _round(number: int) -> list[list[Step]]:
    """Seven faults, each timed from its own start."""
    lost, cut, half = LOSES_POWER[number], CUT_OFF[number], ONE_WAY[number]
    one_way = f"{_rest(half)} {half}" if number == 1 else f"{half} {_rest(half)}"
    return [
        [(-AIM_S, f"lead operator{lost}"), (0, f"cut-power {lost}"), (4, "boot")],
        [(-AIM_S, "lead operator1"), (0, "cut-power 0"), (0.5, "cut-power 1"), (4, "boot")],
        [(0, f"cut-power {ALL}"), (2, "boot")],
        [(-AIM_S, f"lead operator{cut}"), (0, f"split {cut} {_rest(cut)}"), (5, "heal")],
        [(-AIM_S, f"lead operator{half}"), (0, f"mute {one_way}"), (5, "heal")],
        [(0, f"split {SPLITS[number]}"), (4, "heal")],
        [(0, f"split {BARE_MAJORITIES[number]}"), (4, f"cut-power {ALL}"), (5, "heal"), (6, "boot")],
    ]


def steps(crowd: bool) -> Iterator[Step]:
    start = FIRST_S
    for number in range(3):
        if number == 2:
            yield start - AIM_S - 1, "cap-disks 1000"
        for fault in _round(number):
            yield from ((start + at, words) for at, words in fault)
            start += GAP_S
    if crowd:
        yield from ((start + at, "lead operator5") for at in (-2, 2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--through", metavar="PROGRAM", help="call it with each step's words, on time")
    parser.add_argument("--crowd", action="store_true", help="put all leaders on one machine after the last outage")
    args, began = parser.parse_args(), time.monotonic()
    for at, words in steps(args.crowd):
        if args.through:
            time.sleep(max(0, began + at - time.monotonic()))
            subprocess.run([args.through, *words.split()], check=True)
        print(at, words, flush=True)


if __name__ == "__main__":
    main()
