"""shares.py PREFIX LOOP PERIOD_NS SHARE SECONDS: who gets two cores beside the controllers of
tests/daemon/test_stopped_controllers.py. A PREFIX of "none" runs no cotime.

LOOP is a build's tests/real-time-loop. It prints percent of a core: the mean, and the worst second's.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

prefix, loop = sys.argv[1:3]
period, share, seconds = int(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5])
*cores, own = sorted(os.sched_getaffinity(0))[:3]
stack = ExitStack()


def start(on: list[int], *command: object) -> "subprocess.Popen[bytes]":
    process = subprocess.Popen(list(map(str, command)), preexec_fn=lambda: os.sched_setaffinity(0, on),
                               stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def threads(programs: "dict[subprocess.Popen[bytes], str]") -> dict[str, tuple[str, str, int]]:
    """Each one's kind, core and time on it."""
    found = {}
    for process, kind in programs.items():
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                stat = (task / "stat").read_text().rpartition(")")[2].split()
                found[task.name] = (kind + ("" if stat[37] == "0" else " rt"), stat[36],
                                    int((task / "schedstat").read_text().split()[0]))
    for row in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if row[0] in [f"cpu{core}" for core in cores]:
            found[row[0]] = ("stolen", row[0][3:], int(row[8]) * 10**7)
    return found


with stack:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    os.sched_setaffinity(0, [own])
    programs = {}
    if prefix != "none":
        regions = ("--regions", folder / "regions")
        programs[start(cores, f"{prefix}/bin/cotime-host", *regions, "--state", folder / "host", "--metrics",
                       "off", "--time-source", "off")] = "daemon"
        for number, core in enumerate(2 * cores):
            programs[start([core], f"{prefix}/bin/cotime-guest", *regions, "--name", f"g{number}", "--clock",
                           folder / f"c{number}", "--state", folder / f"s{number}", "--rescue-priority",
                           0)] = "agents"
        time.sleep(1)
    loops = [start([core], loop, period, int(period * share), period * number // 2, "busy")
             for number, core in enumerate(cores)]
    programs |= dict.fromkeys(loops, "loop")
    shares: list[Counter[tuple[str, str]]] = []
    for _ in range(seconds):
        before, began = threads(programs), time.monotonic()
        time.sleep(1)
        shares.append(Counter())
        for thread, (kind, where, ran) in threads(programs).items():
            shares[-1][kind, where] += ((ran - before.get(thread, (0, 0, 0))[2]) / 1e7
                                        / (time.monotonic() - began))
        for where in map(str, cores):
            shares[-1]["normal", where] = sum(shares[-1][kind, where]
                                              for kind in ("daemon", "agents", "loop"))
    back = ""
    if prefix != "none":
        subprocess.run([f"{prefix}/bin/cotime", "mark", "--all", *map(str, regions)], capture_output=True)
        began = time.monotonic()
        for number in range(4):
            now = [f"{prefix}/bin/cotime", "now", "--json", "--clock", f"{folder}/c{number}"]
            while (b'"SYNCED' not in subprocess.run(now, capture_output=True).stdout
                   and time.monotonic() < began + float(os.environ.get("PATIENCE", 4))):
                time.sleep(0.02)
        back = f", back from a marker in {time.monotonic() - began:.2f} s"
    for each in loops:
        each.kill()
    stops = sum(each.communicate()[0].count(b"stopped") for each in loops)
    line = f"{stops} stops{back}"
    for kind in ("loop rt", "daemon rt", "daemon", "agents", "stolen", "normal"):
        values = [second[kind, str(core)] for second in shares for core in cores]
        line += f" | {kind} {sum(values) / len(values):.1f}, {(min if kind == 'normal' else max)(values):.1f}"
    print(line)
