#!/usr/bin/env python3
"""Shows that check.py can fail. It plants one fault at a time in a copy of a mild run's record.

It exits 1 if the checker says no more about a doctored copy than about the record itself.
"""

import contextlib
import io
import json
import shutil
import struct
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from check import PERIOD, SYNCED, UNBOUNDED, Record, Row, rows_in

HOLDOVER = 1
ROWS_KEPT = 4000
Plant = Callable[[Row], Row]


def altered(what: str, by: int = 0, **fields: int) -> Plant:
    def plant(row: Row) -> Row:
        reading = getattr(row, what)
        return row._replace(**{what: reading._replace(time=reading.time + by, **fields)})
    return plant


# Each fault, with the finding that it must cause.
PLANTS: list[tuple[Plant, str]] = [
    (altered("reading", 1500), "the bound of reading is true"),
    (altered("reading", -1500), "the bound of reading is true"),
    (altered("reading", 3000, status=HOLDOVER, error=2000), "the bound of reading is true"),
    (altered("reading", error=1001), "SYNCED is within 1 us"),
    (altered("reading", -2 * PERIOD, status=HOLDOVER, error=UNBOUNDED), "a handle never goes back"),
    (altered("reading", 5 * PERIOD, status=HOLDOVER, error=UNBOUNDED), "members are in order"),
    (altered("reading", 3000), "it slews by 500 ppm at most"),
    (altered("reading", status=HOLDOVER), "SYNCED lasts as long as it said"),
    (altered("reading", status=HOLDOVER), "lapsed reading"),
    (altered("tai", 1500), "the bound of tai is true"),
    (altered("tai", status=HOLDOVER), "lapsed tai"),
    (altered("converted", 1500), "the bound of converted is true"),
    (altered("converted_tai", -10**9), "the bound of converted_tai is true"),
    (lambda row: row._replace(deadline=row.deadline + 1), "a tick is on its schedule"),
    (lambda row: row._replace(deadline=row.deadline + PERIOD), "no tick is early"),
    (lambda row: row._replace(missed=row.missed + 1), "each tick is counted once"),
]


def write_rows(file: Path, rows: list[Row]) -> None:
    file.write_bytes(b"".join(struct.pack("8q" + "qqiIQ" * 4 + "32x", *row[:8], *row.reading, *row.tai,
                                          *row.converted, *row.converted_tai) for row in rows))


def findings(folder: Path) -> Counter[str]:
    record = Record(folder)
    with contextlib.redirect_stdout(io.StringIO()):
        record.check()
    return record.breaches + record.counts


def calm_place(rows: list[Row], excuses: list[tuple[int, int]]) -> int:
    """A row among neighbours that are on time and narrowly bracketed, where no lapse is excused."""
    def is_calm(row: Row) -> bool:
        return (row.tick_result == 0 and row.missed == 0 and row.after - row.before < 300
                and row.reading.status == row.tai.status == row.converted_tai.status == SYNCED
                and not any(start <= row.before <= end for start, end in excuses))
    return next(at for at in range(1, len(rows)) if all(map(is_calm, rows[at - 1:at + 2])))


def doctor(record: Path, copy: Path) -> bool:
    shutil.copy(record / "faults.json", copy)
    for file in record.glob("new-own+*.calls"):
        write_rows(copy / file.name, rows_in(file)[:ROWS_KEPT])
    before = findings(copy)

    def is_caught(finding: str) -> bool:
        caught = findings(copy)[finding] > before[finding]
        print("caught:" if caught else "MISSED:", finding)
        return caught

    victim = copy / "new-own+new.calls"
    rows = rows_in(victim)
    at = calm_place(rows, list(Record(copy).excuses("new-own", "reading")))
    results = []
    for plant, finding in PLANTS:
        write_rows(victim, [*rows[:at], plant(rows[at]), *rows[at + 1:]])
        results.append(is_caught(finding))

    lost_save = {"kind": "agent", "from": 0, "to": 0, "saved": {"version": 2}, "found": {"version": 1}}
    (copy / "faults.json").write_text(json.dumps([lost_save, *Record(copy).faults]))
    return is_caught("a save is durable") and all(results)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sys.exit(not doctor(Path(sys.argv[1]), Path(scratch)))
