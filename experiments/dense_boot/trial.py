"""Boots a dense crowd, and says how near each guest came to a dropout and which threads took the CPU.

    trial.py PREFIX GUESTS CORES shared|own OUT [steady] [pause] [perf]

With knobs.patch, KNOBS names an existing file. AT_BOOT has the choices for the boot, and CHOICES those that a
settled host goes through, TIMES times. AFTER is the seconds for which dropouts are counted after the boot.
Run it with bench/suite in PYTHONPATH.
"""

import os
import struct
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import cycle
from pathlib import Path

from by_hand import cpu_seconds, guest_options, with_children
from full_host import FullHost, Layout
from harness import Rig, on_cores
from watch import now, watching

prefix, guests, cores, oscillator, out, *wanted = sys.argv[1:]
rig = Rig(Path(prefix), Path(out))
rig.out.mkdir(exist_ok=True)
costs: dict[str, list[list[int]]] = defaultdict(list)


def turn_knobs(choices: str) -> None:
    """For knobs.patch. A choice is like 0=8,3=1. Several, with / between them, are dealt out."""
    with open(os.environ["KNOBS"], "r+b") as file:
        for _, choice in zip(range(int(guests) + 1), cycle(choices.split("/"))):
            values = dict(map(int, pair.split("=")) for pair in choice.split(",") if "=" in pair)
            words = struct.pack("32q", *(values.get(number, 0) for number in range(32)))
            file.write(words.ljust(4096, b"\0"))


def tell_gaps(choices: list[str]) -> None:
    """The median, the 95th percentile and the most of what each guest has noted beside its knobs."""
    noted = Path(os.environ["KNOBS"]).read_bytes()
    for first, choice in enumerate(choices):
        rows = [struct.unpack_from("5q", noted, 4096 * row + 256)
                for row in range(first, int(guests) + 1, len(choices)) if row]
        print(f"\n  {choice:30}",
              *(f"{name} {all[len(all) // 2]},{all[len(all) * 95 // 100]},{all[-1]}" for name, all in
                zip(("gap", "%margin", "rounds", "served", "entry"), map(sorted, zip(*rows)))), end=" ")


class Crowd(FullHost):
    def launch(self, command: Sequence[str | Path], environment: dict[str, str],
               stdin: int | None = None) -> subprocess.Popen[bytes]:
        if "--name" in command:
            environment["ROW"] = str(int(str(command[command.index("--name") + 1])[1:]) + 1)
        return super().launch(command, environment, stdin)


def record(host: FullHost, name: str, seconds: int) -> subprocess.Popen[bytes] | None:
    if "perf" not in wanted:
        return None
    return subprocess.Popen(["perf", "record", "-q", "-C", ",".join(map(str, host.cores)), "--switch-events",
                             "-g", "-m", "8192", "-k", "CLOCK_MONOTONIC_RAW",
                             "-o", rig.out / name, "sleep", str(seconds)])


if "KNOBS" in os.environ:
    turn_knobs(os.environ.get("AT_BOOT", ""))
with ExitStack() as stack:
    host = Crowd(rig, stack, Layout(int(guests), int(cores)), guest_options(rig, oscillator))
    watch = stack.enter_context(watching(rig, host.clocks, host.other_cores))
    stack.enter_context(on_cores(host.other_cores or host.cores))
    perf = record(host, "boot.data", 7)
    time.sleep(1.5 if perf else 0.7)
    before = sum(cpu_seconds(agent.pid) for agent in host.agents)
    boot = watch.wait_until_synced(booted := host.boot(), 10)
    agents = sum(cpu_seconds(agent.pid) for agent in host.agents) - before
    daemon = cpu_seconds(host.daemon.pid)
    time.sleep(float(os.environ.get("AFTER", "0.5")))
    watch.catch_up()
    entries = sorted(changes[0] - booted for changes in watch.changes if changes)
    print(f"boot {boot or 99:.2f} first {entries[0]:.2f} median {entries[len(entries) // 2]:.2f}",
          f"ms/guest {1e3 * agents / int(guests):.1f}+{1e3 * daemon / int(guests):.1f}",
          "dropouts", sum(len(changes) > 1 for changes in watch.changes),
          "widest", [max((bound for at, bound in watch.bounds if int(at - booted) == second), default=0)
                     for second in range(int(now() - booted) + 1)], end=" ")
    if "KNOBS" in os.environ:
        tell_gaps(os.environ.get("AT_BOOT", "").split("/"))
    (rig.out / "entries").write_text("".join(f"{agent.pid} {booted} {' '.join(map(str, changes))}\n"
                                             for agent, changes in zip(host.agents, watch.changes)))
    if perf:
        perf.wait()
    if "steady" in wanted:
        time.sleep(max(0, booted + (boot or 0) + max(6, 3 + int(guests) / 100) - now()))
        pids = with_children(host.agents)
        for choice in os.environ.get("CHOICES", "-").split() * int(os.environ.get("TIMES", "1")):
            if "KNOBS" in os.environ:
                turn_knobs(choice)
                time.sleep(0.5)
            start, first = now(), (cpu_seconds(host.daemon.pid), sum(map(cpu_seconds, pids)))
            time.sleep(1)
            last = cpu_seconds(host.daemon.pid), sum(map(cpu_seconds, pids))
            costs[choice].append([round(100 * (b - a) / (now() - start)) for a, b in zip(first, last)])
        for choice, runs in costs.items():
            print(f"\n{choice:16}", sorted(map(sum, runs)), "daemon", sorted(run[0] for run in runs), end=" ")
        if perf := record(host, "steady.data", 3):
            perf.wait()
    if "pause" in wanted:
        time.sleep(1)
        paused, resumed = host.pause()
        print(f"pause {watch.wait_until_synced(resumed, 8, paused) or 99:.2f}", end=" ")
    print(*watch.outcome().broken, *host.deaths().broken)
