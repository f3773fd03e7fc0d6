#!/usr/bin/python3 -B
"""mixed_crowd.py TOOLS PREFIX...: boots 256 agents on 4 busy cores, an equal share of them from each build.

They suffer the same noise, so small gains show. TOOLS is a build tree with the benchmarks. It needs root.
Each figure is one agent's CPU time without its timing thread, except the last, which is that thread's.
"""

import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import mean
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).parents[2] / "bench/suite"))
from by_hand import Process, cpu_seconds, with_children  # noqa: E402
from full_host import FullHost, Layout  # noqa: E402

TOOLS, *PREFIXES = map(Path, sys.argv[1:])


class MixedHost(FullHost):
    def command(self, program: str, *options: str | Path) -> list[str | Path]:
        turn = int(str(options[1])[1:]) if program == "cotime-guest" else -1
        return [PREFIXES[turn % len(PREFIXES)] / "bin" / program, *super().command(program, *options)[1:]]


def cpu_ms(agent: Process) -> tuple[float, float]:
    """Of all else, and of the timing thread."""
    timing = 0.0
    for thread in Path(f"/proc/{agent.pid}/task").iterdir():
        with suppress(OSError):  # The thread has ended.
            if "timing" in (thread / "comm").read_text():
                timing += int((thread / "schedstat").read_text().split()[0]) / 1e6
    children = Path(f"/proc/{agent.pid}/task/{agent.pid}/children")
    pids = ([agent.pid, *map(int, children.read_text().split())] if children.exists()
            else with_children([agent]))
    return 1e3 * sum(map(cpu_seconds, pids)) - timing, timing


def main() -> None:
    with ExitStack() as stack:
        out = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        rig = SimpleNamespace(prefix=PREFIXES[-1], tools=TOOLS, out=out, packaged_weight=None, real_time=None)
        host = MixedHost(rig, stack, Layout(256, 4), [])
        time.sleep(1.5)
        marks = [[cpu_ms(agent) for agent in host.agents]]
        host.boot()
        for seconds in (2, 5, 4):
            time.sleep(seconds)
            marks.append([cpu_ms(agent) for agent in host.agents])

    for turn, prefix in enumerate(PREFIXES):
        rest, timing = ([mean(used[part] for used in mark[turn::len(PREFIXES)]) for mark in marks]
                        for part in (0, 1))
        print(f"{prefix}: first 2 s {rest[1] - rest[0]:.2f} ms, next 5 s {rest[2] - rest[1]:.2f} ms, "
              f"then {(rest[3] - rest[2]) / 4:.3f} and {(timing[3] - timing[2]) / 4:.3f} ms/s")


if __name__ == "__main__":
    main()
