"""Says where a run's time went, from the notes of on_cores.py, and writes each test's seconds to a file.

    timetable.py NOTES DURATIONS
"""

import json
import math
import re
import sys
from collections import Counter
from pathlib import Path

SLOWEST = 10


def seconds(test):
    return test["ended"] - test["began"]


def main(notes, durations):
    tests = sorted(map(json.loads, Path(notes).read_text().splitlines()), key=lambda test: test["began"])
    print("\nstage       tests  seconds  core-seconds held  and used")
    for stage in dict.fromkeys(test["stage"] for test in tests):
        its = [test for test in tests if test["stage"] == stage]
        took = max(test["ended"] for test in its) - its[0]["began"]
        held = sum(test["cores"] * seconds(test) for test in its)
        print(f"{stage:10} {len(its):6} {took:8.0f} {held:18.0f} {sum(test['cpu_s'] for test in its):9.0f}")
    print("The slowest tests:")
    for test in sorted(tests, key=seconds, reverse=True)[:SLOWEST]:
        print(f"{seconds(test):6.0f} s  {test['name']} ({test['stage']})")

    whole = Counter()
    for test in tests:
        whole[re.sub(r"(?<!\d)\.\d+$", "", test["name"])] += seconds(test)  # Parts add up.
    Path(durations).write_text("".join(f"{name} {math.ceil(whole[name])}\n" for name in sorted(whole)))


if __name__ == "__main__":
    main(*sys.argv[1:])
