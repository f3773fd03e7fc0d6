"""errors.py ERRORS GUESTS LOOPS SECONDS PREFIX...: the agents of several builds on one daemon, at one time.

So the machine's noise is the same for all. The daemon is the first build's. ERRORS is errors.c, built.
The last core is for that program, and LOOPS of the others have an endless loop.
"""

import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

probe, guests, loops, seconds, prefixes = sys.argv[1], *map(int, sys.argv[2:5]), sys.argv[5:]
*cores, own = sorted(os.sched_getaffinity(0))

with ExitStack() as stack:
    def start(on: list[int], *command: object) -> None:
        process = subprocess.Popen(list(map(str, command)), preexec_fn=lambda: os.sched_setaffinity(0, on),
                                   stderr=subprocess.DEVNULL, start_new_session=True)
        stack.callback(process.wait)
        stack.callback(process.kill)

    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    os.sched_setaffinity(0, [own])
    regions = ("--regions", folder / "regions")
    start(cores, f"{prefixes[0]}/bin/cotime-host", *regions, "--state", folder / "host", "--metrics", "off",
          "--time-source", "off")
    for core in cores[:loops]:
        start([core], "sh", "-c", "while :; do :; done")
    clocks = [folder / f"clock{guest}" for guest in range(guests)]
    for guest, clock in enumerate(clocks):
        start(cores, f"{prefixes[guest % len(prefixes)]}/bin/cotime-guest", *regions, "--name", f"g{guest}",
              "--clock", clock, "--state", folder / f"state{guest}", "--oscillator", "own", "--transport",
              "lane", "--rescue-priority", 0)
    time.sleep(4)
    lines = subprocess.check_output([probe, str(seconds), *clocks], text=True).splitlines()

errors: list[list[int]] = [[] for _ in clocks]
for line in lines:
    errors[int(line.split()[0])].append(int(line.split()[1]))
for number, prefix in enumerate(prefixes):
    its = errors[number::len(prefixes)]
    sizes = sorted(abs(error) for each in its for error in each)
    print(f"{prefix}: mean {statistics.mean(map(statistics.mean, its)):.0f} ns,",
          f"deviation {statistics.mean(map(statistics.stdev, its)):.1f},",
          f"p99 {sizes[len(sizes) * 99 // 100]},",
          f"the median guest's worst {statistics.median(max(map(abs, each)) for each in its):.0f},",
          f"worst {sizes[-1]}")
