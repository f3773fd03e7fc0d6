#!/usr/bin/python3 -B
"""Shows one guest's faults and readings over a span of a kept run, to get from a breach to its cause."""

import argparse
import json
import subprocess
from pathlib import Path

from timeline import Timeline

READINGS = {0, 1, 6, 7, 10}  # The kinds in records.h that are readings of the present.
STATUS = ["UNSYNCED", "HOLDOVER", "SYNCED"]
UNBOUNDED = 2**63 - 1


def changes(inspector, file, from_ns, until_ns):
    """The readings at which a thread's view changed."""
    command = [inspector, file, str(from_ns), str(until_ns)]
    last, highest = None, 0
    for line in subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines():
        before, _, offset, error, floor, kind, status, disruptions, epoch, *_ = map(int, line.split())
        if kind not in READINGS:
            continue
        back = max(floor, highest) - (before + offset)
        bound = "unbounded" if error == UNBOUNDED else f"+-{error}"
        if (view := (status, error == UNBOUNDED, disruptions, epoch, back > 0)) != last:
            said = f"{STATUS[status]} {bound}, off by {offset}, {disruptions} disruptions"
            said += f", epoch {epoch % 2**64:x}"
            yield before, f"{file.stem.partition('-')[2]}: {said}" + f", BACK by {back}" * (back > 0)
        last, highest = view, before + offset


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inspector")
    parser.add_argument("folder", type=Path)
    parser.add_argument("guest", type=int)
    parser.add_argument("at", type=float, help="a second of the run")
    parser.add_argument("until", type=float)
    parser.add_argument("threads", nargs="*", default=["*"])
    options = parser.parse_args()
    faults = json.loads((options.folder / "faults.json").read_text())
    span_ns = [faults["start_ns"] + round(second * 1e9) for second in (options.at, options.until)]
    lines = []
    for event in Timeline(faults, options.guest).events:
        if event["at"] <= options.until and event["until"] >= options.at:
            said = " ".join(f"{key}={value}" for key, value in event.items() if key not in ("at", "until"))
            lines.append((event["at"], f"until {event['until']:.4f}: {said}"))
    for thread in options.threads:
        for file in options.folder.glob(f"guest-{options.guest}/*-{thread}.rec"):
            found = changes(options.inspector, file, *span_ns)
            lines += [((ns - faults["start_ns"]) / 1e9, f"    {said}") for ns, said in found]
    for at, said in sorted(lines):
        print(f"{at:9.4f} {said}")


if __name__ == "__main__":
    main()
