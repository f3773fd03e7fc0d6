#!/usr/bin/env python3
"""Checks the records of strike.py against the manual's promises. It exits 1 if one was broken."""

import heapq
import json
import struct
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any, NamedTuple

from host import TAI_AT_BOOT

MS = 10**6
SYNCED, UNTRUSTED, UNBOUNDED = 2, 2, 2**63 - 1
PERIOD = 2 * MS


class Reading(NamedTuple):
    time: int
    error: int
    status: int
    disruptions: int
    epoch: int


class Row(NamedTuple):
    tick_result: int
    deadline: int
    missed: int
    tick_returned: int
    before: int
    after: int
    synced_until: int
    converted_at: int
    reading: Reading
    tai: Reading
    converted: Reading
    converted_tai: Reading


def rows_in(file: Path) -> list[Row]:
    return [Row._make([*words[:8], *(Reading._make(words[at:at + 5]) for at in (8, 13, 18, 23))])
            for words in struct.iter_unpack("8q" + "qqiIQ" * 4 + "32x", file.read_bytes())]


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.faults = sorted(json.loads((folder / "faults.json").read_text()),
                             key=lambda fault: fault["from"])
        self.steps = self.of_kind("step")
        self.stalls = [list(struct.iter_unpack("2q", file.read_bytes())) for file in folder.glob("*.stalls")]
        self.counts: Counter[str] = Counter(" ".join([f["kind"], f.get("signal", "")]) for f in self.faults)
        self.worst: Counter[str] = Counter()
        self.breaches: Counter[str] = Counter()

    def of_kind(self, *kinds: str) -> list[Any]:
        return [fault for fault in self.faults if fault["kind"] in kinds]

    def require(self, holds: bool, promise: str, *evidence: Any) -> None:
        if not holds:
            self.breaches[promise] += 1
            if self.breaches[promise] <= 2:
                print("BROKEN:", promise, *evidence)

    def offsets(self, before: int, after: int) -> list[int]:
        """Every offset of TAI from the raw clock that may have held between these two times."""
        past = [0] + [step["offset"] for step in self.steps if step["to"] < before]
        during = [step["offset"] for step in self.steps if step["to"] >= before and step["from"] <= after]
        return [TAI_AT_BOOT + offset for offset in [past[-1], *during]]

    def unwatched_until(self, time: int) -> int:
        return max([time] + [both.get("watched_from", both["to"]) for both in self.of_kind("both")
                             if both["from"] <= time <= both["to"]])

    def stalled(self, start: int, end: int) -> list[int]:
        """The longest stall of each core in that time, in ms."""
        return sorted(max([0] + [(b - a) // MS for a, b in core if a < end and b > start])
                      for core in self.stalls)

    def check_bound(self, name: str, what: str, row: Row) -> None:
        reading = getattr(row, what)
        self.require(reading.status != SYNCED or reading.error <= 1000, "SYNCED is within 1 us", name, row)
        if reading.error == UNBOUNDED or reading.status == 0:
            return
        self.counts[f"bounded {what}"] += 1

        def fits(offsets: list[int]) -> bool:
            return any(row.before - reading.error <= reading.time - offset <= row.after + reading.error
                       for offset in (offsets if reading.time > 10**18 else [0]))

        if fits(self.offsets(row.before, row.after)):
            return
        # No bound can cover a step until something has seen it. A translation lapses after 20 ms in any case.
        step = max([0] + [step["from"] for step in self.steps if step["from"] <= row.after])
        seen = step if what.endswith("tai") and row.reading.time < 10**18 else self.unwatched_until(step)
        asked = row.converted_at if what.startswith("converted") else row.before
        late = what.startswith("converted") and asked < self.unwatched_until(step) + 20 * MS
        self.counts[f"{what} before a step was seen"] += 1
        if not late:
            self.worst[f"ms until a step reached {what}"] = max(self.worst[f"ms until a step reached {what}"],
                                                                (asked - seen) // MS)
        self.require(late or asked < seen + 20 * MS, f"the bound of {what} is true", name,
                     (asked - step) / MS,
                     "ms after a step; stalls", self.stalled(step, row.after), row)

    def check_tick(self, name: str, row: Row) -> None:
        if row.tick_result not in (0, 1):
            return
        self.counts["trusted ticks"] += 1
        self.require(row.deadline % PERIOD == 0, "a tick is on its schedule", name, row)
        now = row.tick_returned
        early = row.deadline - now - max(self.offsets(now - 20 * MS, now))
        unseen = any(step["from"] < now < self.unwatched_until(step["from"]) + 20 * MS for step in self.steps)
        self.require(early <= 1000 or unseen, "no tick is early", name, early, row)

    def check_sequence(self, name: str, rows: list[Row]) -> None:
        promised = 0
        for last, row in pairwise(rows):
            was, now = last.reading, row.reading
            self.require(now.epoch != was.epoch or now.time >= was.time, "a handle never goes back", name,
                         last, row)
            if (was.epoch, was.disruptions) != (now.epoch, now.disruptions):
                promised = 0
                continue
            promised = max(promised, last.synced_until)
            self.require(now.status == SYNCED or now.time > promised, "SYNCED lasts as long as it said", name,
                         row)
            if was.status == now.status == SYNCED:
                self.require((row.before - last.after) * 0.9995 <= now.time - was.time
                             <= (row.after - last.before) * 1.0005, "it slews by 500 ppm at most", name, last,
                             row)
            if {last.tick_result, row.tick_result} <= {0, 1}:
                self.require(row.deadline - last.deadline == (row.missed + 1) * PERIOD,
                             "each tick is counted once",
                             name, last, row)

    def check_order(self, guest: str, applications: list[list[Row]]) -> None:
        ended: list[tuple[int, int, int]] = []
        highest: Counter[int] = Counter()
        for row in heapq.merge(*applications, key=lambda row: row.before):
            while ended and ended[0][0] < row.before:
                _, epoch, time = heapq.heappop(ended)
                highest[epoch] = max(highest[epoch], time)
            self.require(row.reading.time >= highest[row.reading.epoch], "members are in order", guest, row)
            heapq.heappush(ended, (row.after, row.reading.epoch, row.reading.time))

    def excuses(self, guest: str, what: str) -> Iterator[tuple[int, int]]:
        """When the manual lets SYNCED end. A step suspends the steering limit for 10 s, doubling."""
        for fault in self.of_kind("both", "settings", "step", "pause"):
            if fault.get("guest", guest) != guest:
                continue
            # Only a daemon ends a fault of the reference.
            end = fault["to"]
            for away in self.of_kind("daemon", "both"):
                end = away["to"] if away["from"] <= end <= away["to"] else end
            reach = 1100 * MS if what.startswith("converted") and fault["kind"] != "pause" else 130 * MS
            lasting = fault["kind"] == "step" and (what.endswith("tai") or what == "tick")
            yield fault["from"] - reach, end + (3600_000 * MS if lasting else 3000 * MS)

    def check_lapses(self, name: str, what: str, rows: list[Row], is_good: Callable[[Row], bool]) -> None:
        excuses = list(self.excuses(name.split("+")[0], what))
        for lapsed, group in groupby(rows, lambda row: not is_good(row)
                                     and not any(start <= row.before <= end for start, end in excuses)):
            if not lapsed:
                continue
            lapse = list(group)
            start, end = lapse[0].before, lapse[-1].after
            stalls = self.stalled(start - 25 * MS, end + 25 * MS * what.startswith("converted"))
            faults = [f"{fault['kind']} {fault.get('signal', '')} {(fault['from'] - start) // MS}"
                      f"..{(fault['to'] - start) // MS}" for fault in self.faults
                      if fault["from"] < end + 30 * MS and fault["to"] > start - 60 * MS]
            self.counts[f"lapsed {what}"] += len(lapse)
            worst = getattr(lapse[0], what, lapse[0].tai).error
            print(f"lapse at {start // MS} {name} {what}: {len(lapse)} in {(end - start) // MS} ms, bound "
                  f"{'none' if worst == UNBOUNDED else worst}, stalls {stalls}, {faults}")

    def check_saves(self) -> None:
        for fault in self.of_kind("agent"):
            if "version" in fault["saved"]:
                self.counts["acknowledged saves"] += 1
                self.require(fault["found"].get("version", 0) >= fault["saved"]["version"],
                             "a save is durable", fault)

    def check(self) -> None:
        self.check_saves()
        for guest, files in groupby(sorted(self.folder.glob("*.calls")),
                                    lambda file: file.stem.split("+")[0]):
            applications = {file.stem: rows_in(file) for file in files}
            self.check_order(guest, list(applications.values()))
            for name, rows in applications.items():
                self.counts["rows"] += len(rows)
                self.check_sequence(name, rows)
                for what in ("reading", "tai", "converted", "converted_tai"):
                    for row in rows:
                        self.check_bound(name, what, row)
                    self.check_lapses(name, what, rows, lambda row: getattr(row, what).status == SYNCED)
                for row in rows:
                    self.check_tick(name, row)
                self.check_lapses(name, "tick", rows, lambda row: row.tick_result != UNTRUSTED)
        print(self.folder.name, dict(self.counts), dict(self.worst), "breaches:", dict(self.breaches))


def main() -> int:
    records = [Record(Path(folder)) for folder in sys.argv[1:]]
    for record in records:
        record.check()
    return any(record.breaches for record in records)


if __name__ == "__main__":
    sys.exit(main())
