"""Checks that all which was stored at one stage of trial.py is still there at a later one.

    /usr/bin/python3 experiments/dpkg_upgrade/compare.py FOLDER/before FOLDER/host FOLDER/guest
"""

import json
import sqlite3
import struct
import sys
from pathlib import Path
from typing import Any

LAST_SAMPLE = 8  # The kind of stretch that each sample replaces.


def calibration(folder: Path) -> tuple[int, bytes]:
    """The one record's version, and the names of its guest, region and host."""
    [[record]] = sqlite3.connect(folder / "calibration.db").execute("SELECT record FROM calibration")
    return struct.unpack_from("<Q24s", record, 16)


def stretches(file: Path) -> list[tuple[int, int, int, int]]:
    """Each is a start, an end, a kind and a tag."""
    return [each for each in struct.iter_unpack("<8xqqH2xI32x", file.read_bytes()) if each[2] != LAST_SAMPLE]


def without_ages(events: list[dict[str, Any]]) -> list[dict[str, Any]]:
    return [event | {"age_ns": 0} for event in events]


def compare(earlier: Path, later: Path) -> None:
    was, now = (json.loads((folder / "said.json").read_text()) for folder in (earlier, later))
    assert was["settings"] == now["settings"]
    assert was["inodes"] == now["inodes"]  # A lost copy of the calibration would be repaired from the other.
    if now["calibration"]["started_from"] != was["calibration"]["started_from"]:
        assert now["calibration"]["started_from"] >= was["calibration"]["version"]
    assert now["calibration"]["guest_copy"] == now["calibration"]["host_copy"] == "ok"
    for side in "cotime", "cotime-host":
        version, names = calibration(earlier / side)
        later_version, later_names = calibration(later / side)
        print(f"{side}: calibration {version}, then {later_version}")
        assert later_version >= version and later_names == names
    for log in "guest_events", "host_events":
        print(f"{log}: {len(was[log])}, then {len(now[log])}")
        assert without_ages(now[log])[:len(was[log])] == without_ages(was[log])
    for file in earlier.rglob("*"):
        name = file.relative_to(earlier)
        assert (later / name).exists() or file.name.endswith(("-wal", "-shm")), name
        if file.suffix == ".jsonl":
            assert (later / name).read_bytes().startswith(file.read_bytes()), name
        if file.name in ("roll", "watched", "watched-press"):
            kept = stretches(later / name)
            print(f"{name}: {len(stretches(file))} stretches, then {len(kept)}")
            for since, until, *what in stretches(file):
                assert any(each[0] <= since and until <= each[1] and [*each[2:]] == what
                           for each in kept), name


if __name__ == "__main__":
    first, *others = map(Path, sys.argv[1:])
    for other in others:
        print(f"From {first.name} to {other.name}:")
        compare(first, other)
