"""A plant's uneven mix of applications, one in each guest, and the rates that they reach."""

import os
import random
import shlex
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from figures import Figure, Outcome, spoken
from harness import Rig


class Work(NamedTuple):
    stamps_per_s: int
    fires_per_s: int


class Tally(NamedTuple):
    """As bench/plant/worker.h keeps it."""

    stamps: int
    firings: int
    firings_on_time: int
    dropouts: int
    first_synced_ns: int
    untrusted_ticks: int
    untrusted_stamps: int


TALLY = struct.Struct(f"{len(Tally._fields)}q")
VISION, CONTROLLER, LIGHT = Work(1_000_000, 8000), Work(50_000, 1000), Work(1000, 10)


def plant_mix(guests: int) -> list[Work]:
    """Of 512 guests, 192 are controllers, and three of those are for vision."""
    return [VISION if guest % 200 == 0 else CONTROLLER if guest % 8 < 3 else LIGHT for guest in range(guests)]


class Applications:
    def __init__(self, rig: Rig, folder: Path) -> None:
        self.rig = rig
        self.folder = folder
        self.breaches = rig.out / "application-breaches.log"
        self.breaches.write_text("")
        self.work: dict[int, Work] = {}

    def add(self, guest: int, work: Work) -> Path:
        """Returns the file for its tally."""
        self.work[guest] = work
        tally = self.folder / f"tally-{guest}"
        tally.write_bytes(bytes(TALLY.size))
        return tally

    def script(self, guest: int, clock: Path, work: Work) -> str:
        """Shell text that starts one, at a drawn phase, in the shell's session but not as its child."""
        command = [*self.rig.tool("bench_application"), guest, clock, self.add(guest, work), *work,
                   random.randrange(10**9), os.getpid()]
        return f"({shlex.join(map(str, command))} 2>>{shlex.quote(str(self.breaches))} &); "

    def tallies(self, guests: Iterable[int]) -> dict[int, Tally]:
        return {guest: Tally(*TALLY.unpack((self.folder / f"tally-{guest}").read_bytes()))
                for guest in guests if guest in self.work}

    def done_since(self, before: dict[int, Tally]) -> dict[int, Tally]:
        return {guest: Tally(*(late - early for early, late in zip(before[guest], after)))
                for guest, after in self.tallies(before).items()}

    def rates(self, done: dict[int, Tally], seconds: float) -> list[Figure]:
        if not done:
            return []
        total = Tally(*map(sum, zip(*done.values())))
        asked = Work(*map(sum, zip(*(self.work[guest] for guest in done))))
        slowest = min(tally.stamps / seconds / self.work[guest].stamps_per_s for guest, tally in done.items())
        return [Figure("stamps taken and checked", total.stamps / seconds / 1e6, "M/s",
                       beside=f"asked {spoken(asked.stamps_per_s / 1e6)}", column="stamps"),
                Figure("share of its stamps that the worst guest took", 100 * slowest, "%"),
                Figure("ticks that fired", 100 * total.firings / seconds / asked.fires_per_s, "%",
                       beside=f"of {asked.fires_per_s:,} a second", column="fired"),
                Figure("... within 50 us", 100 * total.firings_on_time / seconds / asked.fires_per_s, "%")]

    def outcome(self, earlier: dict[int, Tally]) -> Outcome:
        """One that has taken no stamp since `earlier` has died or hung."""
        broken = [f"the application of guest {guest} stopped"
                  for guest, tally in self.tallies(earlier).items() if tally.stamps == earlier[guest].stamps]
        if breaches := self.breaches.read_text().splitlines():
            broken.insert(0, f"applications saw {len(breaches)} breaches, first {breaches[0]}")
        return Outcome(broken=broken[:3])
