#!/usr/bin/python3 -B
"""boot.py TOOLS GUESTS CORES OSCILLATOR SECONDS PREFIX...: how soon a full host is SYNCED, and who dies.

It boots a host with no ring for each build in turn, and leaves it running until SECONDS after the boot began.
Unless that is 0, it then pauses the guests. TOOLS is a build tree with the benchmarks. It needs root.
"""

import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "bench/suite"))
from by_hand import cpu_seconds, guest_options  # noqa: E402
from full_host import Layout  # noqa: E402
from goals import watched_host  # noqa: E402
from harness import Rig  # noqa: E402
from watch import PATIENCE_S, now  # noqa: E402

TOOLS, GUESTS, CORES, OSCILLATOR, SECONDS, *PREFIXES = sys.argv[1:]


def boot(prefix: str) -> None:
    with ExitStack() as stack:
        out = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        rig = Rig(Path(prefix).resolve(), out, tools=Path(TOOLS).resolve())
        options = guest_options(rig, OSCILLATOR, ring=False)
        host, watch = watched_host(rig, stack, Layout(int(GUESTS), int(CORES)), options)
        before = sum(cpu_seconds(agent.pid) for agent in host.agents)
        watch.wait_until_synced(began := host.boot(), PATIENCE_S)
        used = sum(cpu_seconds(agent.pid) for agent in host.agents) - before
        time.sleep(max(0.0, began + float(SECONDS) - now()))
        watch.catch_up()
        dropouts = sum(len(changes) > 1 for changes in watch.changes)
        early, pause = host.deaths().broken, None
        if float(SECONDS) > 0:
            paused, resumed = host.pause()
            pause = watch.wait_until_synced(resumed, 6, paused)
        entries = sorted(changes[0] - began if changes else float("inf") for changes in watch.changes)
        guests = len(entries)
        print(f"{prefix} {guests}: first {entries[0]:.2f} half {entries[guests // 2]:.2f}",
              f"last {entries[-1]:.2f} s, {1e3 * used / guests:.1f} ms each,",
              f"{dropouts} dropped out", *early, "| pause", pause and round(pause, 2), *host.deaths().broken)
        lines = Counter(line for line in (out / "by-hand.log").read_text().splitlines() if line[:1] != "[")
        for line, count in lines.most_common(6):
            print(f"  {count} x {line}")


for each in PREFIXES:
    boot(each)
