"""Reads the logs of node.py: a row for each stretch between two marks, and then each loss and wrong answer.

    report.py FOLDER...       one for each host, and named as its peers call it

It ends with how far apart each pair of hosts was, in every 10 s.
"""

import itertools
import json
import statistics
import sys
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

Line = dict[str, Any]


class Tracking(NamedTuple):
    at: float
    frequency_ppm: float
    skew_ppm: float
    offset_us: float


def rows(file: Path) -> list[list[str]]:
    return [line.split() for line in file.read_text().splitlines()] if file.exists() else []


def time_of(row: list[str]) -> float:
    return datetime.fromisoformat(f"{row[0]}T{row[1]}+00:00").timestamp()


def most_in_10_s(series: list[tuple[float, float]], start: float, end: float) -> float:
    """The widest change within 10 s that ends in the stretch."""
    near = [(at, value) for at, value in series if start - 10 <= at < end]
    return max((abs(value - earlier) for at, value in near if at >= start
                for then, earlier in near if 0 < at - then <= 10), default=0)


def rates_ppm(seconds: list[Line]) -> list[tuple[float, float]]:
    """Of the system clock against the raw one, over each second."""
    sharp = [each for each in seconds if each["bracket_ns"] < 300]
    return [(b["at"], ((b["system_ns"] - a["system_ns"]) / (b["raw_ns"] - a["raw_ns"]) - 1) * 1e6)
            for a, b in zip(sharp, sharp[1:]) if 0.5e9 < b["raw_ns"] - a["raw_ns"] < 3e9]


def span(values: list[float]) -> str:
    return f"{min(values):.0f}..{max(values):.0f}" if values else "-"


def report(folder: Path) -> None:
    axes = {file.stem[5:]: [json.loads(line) for line in file.read_text().splitlines() if line.endswith("}")]
            for file in sorted(folder.glob("axis-*.log"))}
    seconds = [line for lines in axes.values() for line in lines if line["what"] == "second"]
    rates = rates_ppm([line for line in max(axes.values(), key=len) if line["what"] == "second"])
    tracking = [Tracking(time_of(row), float(row[4]), float(row[5]), float(row[6]) * 1e6)
                for row in rows(folder / "tracking.log")]
    delays = [(time_of(row), float(row[12]) * 1e6) for row in rows(folder / "measurements.log")]
    probes = rows(folder / "probe.log")
    marks = [(float(row[0]), row[1]) for row in rows(folder / "marks")]

    print(f"== {folder}")
    for (start, label), (end, _) in zip(marks, marks[1:]):
        here = [line for line in seconds if start <= line["at"] < end]
        tracked = [each for each in tracking if start <= each.at < end]
        delay = [value for at, value in delays if start <= at < end]
        sums = {key: sum(line[key] for line in here)
                for key in ("cycles", "lost", "untrusted", "missed", "late", "translations")}
        peaks = {key: max((line[key] for line in here), default=0)
                 for key in ("widest_bound_ns", "worst_error_ns", "longest_gap_ns", "steps", "breaches")}
        peers = {peer: [row for row in probes if row[1] == peer and start <= float(row[0]) < end]
                 for peer in sorted({row[1] for row in probes})}
        print(json.dumps({
            "mark": label, "at": round(start), "for_s": round(end - start), **sums, **peaks,
            "steered_ppm": round(most_in_10_s(rates, start, end), 2),
            "frequency_moved_ppm": round(most_in_10_s([each[:2] for each in tracking], start, end), 2),
            "skew_ppm": max((each.skew_ppm for each in tracked), default=None),
            "offset_us": span([each.offset_us for each in tracked]),
            "delay_us": [round(each) for each in statistics.quantiles(delay, n=10)[::4]] if delay[1:] else [],
            "peers_us": {peer: f"{span([int(row[2]) / 1e3 for row in seen])} in "
                               f"{span([int(row[3]) / 1e3 for row in seen])}"
                         for peer, seen in peers.items()}}))
    for name, lines in axes.items():
        for line in lines:
            if line["what"] != "second":
                label = [label for at, label in marks if at <= line["at"]][-1:]
                print(name, *label, json.dumps(line))


def offsets_us(asker: Path, peer: Path) -> dict[int, float]:
    """The median in every 10 s."""
    seen = [row for row in rows(asker / "probe.log") if row[1] == peer.name]
    return {at: statistics.median(int(row[2]) / 1e3 for row in group)
            for at, group in itertools.groupby(seen, lambda row: int(float(row[0])) // 10 * 10)}


def compare(one: Path, other: Path) -> None:
    """Asking takes longer than answering. That bias cancels between the two hosts' probes."""
    there, back = offsets_us(one, other), offsets_us(other, one)
    apart = {at: round((there[at] - back[at]) / 2) for at in there if at in back}
    print(f"{other.name} ahead of {one.name}, us:", json.dumps(apart))


if __name__ == "__main__":
    folders = [Path(argument) for argument in sys.argv[1:]]
    for folder in folders:
        report(folder)
    for pair in itertools.combinations(folders, 2):
        compare(*pair)
