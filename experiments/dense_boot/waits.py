"""From trial.py's boot.data: the longest waits of timing threads after SYNCED, and what their agents did."""

import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

out = Path(sys.argv[1])
entered = {}
for line in (out / "entries").read_text().splitlines():
    pid, booted, *changes = map(float, line.split())
    entered[int(pid)] = changes[0]
text = subprocess.run(["perf", "script", "-i", out / "boot.data", "--show-switch-events", "-G", "-F",
                       "comm,pid,tid,cpu,time"], capture_output=True, text=True).stdout
began, turns = {}, defaultdict(list)
for name, process, thread, core, at, way in re.findall(
        r"(\S+) +(\d+)/(\d+) +\[(\d+)\] +([\d.]+): PERF_RECORD_SWITCH_CPU_WIDE (IN|OUT preempt|OUT)", text):
    if way == "IN":
        began[thread] = float(at)
    elif thread in began:
        who = "main" if thread == process else name
        turns[int(process)].append((began[thread], float(at), who, core, way))
waits = []
for agent, entry in entered.items():
    timing = [turn for turn in turns[agent] if turn[2] == "cotime-timing"]
    waits.append(max(((b[0] - a[1], a[1], agent) for a, b in zip(timing, timing[1:]) if b[0] > entry),
                     default=(0, 0, agent)))
waits.sort(reverse=True)
print(*(f"{wait:.2f}" for wait, _, _ in waits[:200:5]))
for wait, since, agent in waits[:6]:
    print(f"entered at {entered[agent] - booted:.3f}, waited {wait:.3f} from {since - booted:.3f}")
    for start, end, name, core, way in turns[agent]:
        if since - 0.15 < start < since + wait + 0.01:
            print(f"  {start - booted:.3f} {name[-6:]} {1e6 * (end - start):.0f}us c{int(core)}{way[3:5]}",
                  end=";")
    print()
