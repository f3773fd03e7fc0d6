#!/usr/bin/python3 -B
"""by_thread.py TOOLS GUESTS CORES OSCILLATOR PREFIX...: what each kind of thread costs, phase by phase.

It boots a full host for each build in turn. TOOLS is a build tree with the benchmarks. It needs root.
The figures are for one guest: milliseconds of CPU time, and in brackets the times that it was switched in.
"""

import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).parents[2] / "bench/suite"))
from by_hand import Process, cpu_seconds, with_children  # noqa: E402
from full_host import FullHost, Layout  # noqa: E402
from watch import watching  # noqa: E402

TOOLS, GUESTS, CORES, OSCILLATOR, *PREFIXES = sys.argv[1:]
Usage = Counter[tuple[str, str]]


def usage(program: str, processes: list[Process]) -> Usage:
    """The time of threads that have ended counts as the other threads'."""
    used: Usage = Counter()
    leaders = {process.pid for process in processes}
    for pid in with_children(processes):
        with suppress(OSError):  # It has ended.
            rest = round(cpu_seconds(pid) * 1e9)
            for thread in Path(f"/proc/{pid}/task").iterdir():
                name = (thread / "comm").read_text().strip().removeprefix("cotime-")
                ns, _, switches = map(int, (thread / "schedstat").read_text().split())
                kind = "main" if int(thread.name) in leaders else "other" if name == program else name
                used[f"{program} {kind}", "ns"] += ns
                used[f"{program} {kind}", "switches"] += switches
                rest -= ns
            used[f"{program} other", "ns"] += rest
    return used


def measure(prefix: Path) -> None:
    with ExitStack() as stack:
        out = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        rig = SimpleNamespace(prefix=prefix, out=out, packaged_weight=None, real_time="all",
                              tool=lambda name: ["env", f"LD_LIBRARY_PATH={prefix}/lib",
                                                 f"{TOOLS}/bench/{name}"])
        host = FullHost(rig, stack, Layout(int(GUESTS), int(CORES)), ["--oscillator", OSCILLATOR])
        watch = stack.enter_context(watching(rig, host.clocks, host.other_cores))
        time.sleep(1 + int(GUESTS) / 200)
        before = usage("guest", host.agents) + usage("host", [host.next_daemon])

        def report(phase: str, seconds: float = 1) -> None:
            nonlocal before
            earlier, before = before, usage("guest", host.agents) + usage("host", [host.daemon])
            share = (before - earlier, seconds * int(GUESTS))
            kinds = sorted({kind for kind, _ in share[0]})
            print(f"  {phase}:", ", ".join(f"{kind} {share[0][kind, 'ns'] / 1e6 / share[1]:.3f} "
                                           f"({share[0][kind, 'switches'] / share[1]:.1f})"
                                           for kind in kinds))

        began = host.boot()
        print(f"{prefix}: SYNCED after {watch.wait_until_synced(began, 20)} s")
        report("until SYNCED")
        time.sleep(17 + int(GUESTS) / 100)
        report("settling")
        settled = time.monotonic()
        time.sleep(10)
        report("each second", time.monotonic() - settled)
        print("  dropouts:", sum(len(changes) // 2 for changes in watch.changes), flush=True)


for each in PREFIXES:
    measure(Path(each).absolute())
