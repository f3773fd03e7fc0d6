#!/usr/bin/python3
"""One line of figures for one build under one load, with the CPU time by kind of thread.

    taskset -c CORES compare.py BUILD GUESTS HOST_CORES OSCILLATOR [priority] [weight] [idle] [loops]

The cores left over read every clock. `idle` leaves out the endless loops, and `loops` adds real-time ones
that take 90% of each core, at staggered phases. It needs root. journal/windows.md has the results.
"""

import os
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "bench/suite"))

from by_hand import TIED, Host  # noqa: E402
from harness import Rig  # noqa: E402
from watch import now, watching  # noqa: E402

PATIENCE_S = 12
UNPRIVILEGED = ["--bounding-set", "-sys_nice", "prlimit", "--rtprio=0"]
LOOP = f"while kill -0 {os.getpid()}; do :; done"
STOP, CONTINUE = 19, 18


def on(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))]


def usage(host: Host) -> Counter[str]:
    total: Counter[str] = Counter()
    for process in (host.daemon, *host.agents):
        for task in Path(f"/proc/{process.pid}/task").iterdir():
            with suppress(OSError):
                timing = (task / "comm").read_text() == "cotime-timing\n"
                kind = ("responders" if process is host.daemon else "rounds") if timing else "other"
                ran, _, turns = map(int, (task / "schedstat").read_text().split())
                total.update({kind: ran, f"{kind} turns": turns})
    return total


def measure(stack: ExitStack, build: str, guests: int, cores: int, oscillator: str, flags: list[str]) -> str:
    inherited = sorted(os.sched_getaffinity(0))
    own, spare = inherited[:cores], inherited[cores:]
    rig = Rig(Path(build).resolve(), Path(stack.enter_context(tempfile.TemporaryDirectory())), None)
    host = Host(rig, stack, guests, ["--oscillator", "own"] * (oscillator == "own"), "off")
    gate, opener = os.pipe()
    tied = guests <= 24 and "idle" not in flags
    script = f"({LOOP} &); " * tied + 'read -r _; exec "$@"'
    host.agents = [host.launch_agent(guest, [*TIED, *UNPRIVILEGED, *on([own[guest % cores]] if tied else own),
                                             "sh", "-c", script, "sh"], gate) for guest in range(guests)]
    watch = stack.enter_context(watching(rig, host.clocks, spare))
    os.sched_setaffinity(0, spare or own)
    time.sleep(0.3 + guests / 1000)
    for number, core in enumerate(own):
        if not tied and "idle" not in flags:
            host.launch([*TIED, *on([core]), "sh", "-c", LOOP], {})
        if "loops" in flags:
            host.launch([*TIED, *on([core]), "chrt", "-f", "50",
                         rig.prefix / "experiments/held_up_experiment", "90", "900",
                         str(1000 * number // cores)], {})
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))

    def start_daemon() -> float:
        start = now()
        host.daemon = host.launch_daemon([*TIED, *UNPRIVILEGED * ("priority" not in flags), *on(own)])
        if "weight" in flags:  # 87 times the usual one.
            Path(f"/proc/{host.daemon.pid}/autogroup").write_text("-20")
        return start

    def pause() -> tuple[float, float]:
        began = now()
        for agent in host.agents:
            os.killpg(agent.pid, STOP)
        time.sleep(0.3)
        host.mark_all()
        resumed = now()
        for agent in host.agents:
            os.killpg(agent.pid, CONTINUE)
        return began, resumed

    booted = start_daemon()
    os.close(opener)
    times = [watch.wait_until_synced(booted, PATIENCE_S)]
    time.sleep(4.5 if oscillator == "shared" else 1.5)
    start, before = now(), usage(host)
    time.sleep(2)
    took, used = now() - start, usage(host) - before
    for restarts in (False, False, True):
        if restarts:
            host.kill([host.daemon])
        began, resumed = pause()
        times.append(watch.wait_until_synced(start_daemon() if restarts else resumed, PATIENCE_S, began))
        time.sleep(0.5)
    watch.catch_up()
    dropouts = sum(max(len(changes) // 2 - 3, 0) for changes in watch.changes)
    for agent in host.agents:
        agent.kill()
    cpu = {kind: used[kind] / took / 1e7 for kind in ("responders", "rounds", "other")}
    return ("boot {} pauses {} {} restart {} ms".format(*(each and round(1000 * each) for each in times))
            + f" dropouts {dropouts} error {watch.worst_error_ns} wrong {len(watch.outcome().broken)}"
            + " CPU {:.1f} = {:.1f} + {:.1f} + {:.1f}".format(sum(cpu.values()), *cpu.values())
            + f" turns {used['responders turns'] / took:.0f} {used['rounds turns'] / took:.0f}")


def main(build: str, guests: str, cores: str, oscillator: str, *flags: str) -> None:
    with ExitStack() as stack:
        print(Path(build).name, guests, cores, oscillator, *flags, "|",
              measure(stack, build, int(guests), int(cores), oscillator, list(flags)), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
