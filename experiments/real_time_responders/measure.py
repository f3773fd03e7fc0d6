#!/usr/bin/python3
"""For how long cotime's threads hold up staggered 1 kHz controllers, one on each core, beside 24 guests.

    taskset -c FOUR_CORES measure.py BUILD BUSY_US DAEMONS_PRIORITY AGENTS_PRIORITY

It needs the privilege to use real-time priorities. journal/real-time-responders.md has the results.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

GUESTS = 24
SECONDS = 5


def start(*command: object) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE,
                            stderr=subprocess.DEVNULL, start_new_session=True)


def main(build: str, busy_us: str, daemons_priority: str, agents_priority: str) -> None:
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        regions = ["--regions", f"{folder}/regions"]
        programs = [start(Path(build, "bin/cotime-host"), *regions, "--state", f"{folder}/host",
                          "--metrics", "off", "--rescue-priority", daemons_priority)]
        try:
            for guest in range(GUESTS):
                programs.append(start(
                    "taskset", "-c", cores[guest % len(cores)], Path(build, "bin/cotime-guest"), *regions,
                    "--name", guest, "--clock", f"{folder}/{guest}/clock", "--state", f"{folder}/{guest}",
                    "--oscillator", "own", "--rescue-priority", agents_priority))
            time.sleep(1)
            loops = [start("taskset", "-c", core, "chrt", "-f", 50,
                           Path(build, "experiments/held_up_experiment"), SECONDS, busy_us,
                           1000 * number // len(cores)) for number, core in enumerate(cores)]
            held = sorted(int(word) for loop in loops for word in loop.communicate()[0].split())
            guests = json.loads(subprocess.run([Path(build, "bin/cotime"), "status", "--json", *regions],
                                               capture_output=True, check=False).stdout)["guests"]
        finally:
            for program in programs:
                program.kill()
                program.wait()
    seconds = SECONDS * len(cores)
    shares = {share: held[int(share * (len(held) - 1))] for share in (0.1, 0.5, 0.9, 0.99, 0.999, 1) if held}
    print(f"held up {len(held) / seconds:.0f} times a second, for {sum(held) / seconds / 1e4:.2f}%;",
          f"{sum(each > 50 for each in held)} of {len(held)} over 50 us; us by share: {shares};",
          f"{sum(guest['dropouts'] for guest in guests)} dropouts")


if __name__ == "__main__":
    main(*sys.argv[1:])
