"""Debian's cyclictest and LinuxCNC at 1 kHz in two simulated guests, with `cotime run` and without."""

import os
import shlex
import subprocess
import tempfile
from array import array
from bisect import bisect
from dataclasses import dataclass
from pathlib import Path

from figures import Figure, Outcome, spoken
from harness import SOURCE, Rig
from simulation import AS_WRITTEN, Simulation

PERIOD_NS = 1_000_000
RUNS_S = 17
STEADY_S = (2, 12.5)
RESUME_S = 14.0004  # As in the scenario.


@dataclass
class Trial:
    simulation: Simulation
    skews_us: list[float]  # In order of size.
    cpu_percent: float
    back_ms: float | None

    def skew_us(self, share: float) -> float:
        return self.skews_us[int(share * len(self.skews_us))]


def unpack(package: str) -> str:
    return shlex.quote(subprocess.check_output([SOURCE / "scripts/unpack", package], text=True).strip())


def command_for(program: str, wrapper: str) -> str:
    """For a shell in which $core is the guest's own."""
    if program == "cyclictest":
        # Without --default-system it would keep all of the machine's cores out of their idle states.
        return (f"{wrapper} {unpack('rt-tests')}/usr/bin/cyclictest --default-system --quiet --mlockall "
                f"--priority 80 --affinity=$core --interval 1000 --duration {RUNS_S}")
    return ("RTAPI_CPU_NUMBER=$core unshare --mount --ipc --pid --fork --kill-child --mount-proc "
            f"{shlex.quote(str(SOURCE))}/bench/unchanged/linuxcnc {unpack('linuxcnc-uspace')} "
            f"{RUNS_S} {wrapper}")


def distance(moment: int, others: list[int]) -> int:
    place = bisect(others, moment)
    return min(abs(moment - other) for other in others[max(place - 1, 0):place + 1])


def trial(rig: Rig, program: str, *wrapper: str) -> Trial:
    cores = " ".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    with tempfile.TemporaryDirectory("", "cotime-bench-", "/dev/shm") as folder:
        logs = [Path(folder, str(guest)) for guest in range(2)]
        for log in logs:
            log.write_bytes(bytes(8 * 2000 * RUNS_S))
        logged = shlex.join(["env", f"LD_PRELOAD={rig.prefix}/bench/bench_wake_log.so", *wrapper])
        simulation = Simulation(
            rig, "bench/suite/scenarios/unchanged.toml", AS_WRITTEN, "--app",
            f"set -- {cores}; shift $COTIME_SIM_GUEST; core=$1; export WAKE_LOG={folder}/$COTIME_SIM_GUEST; "
            f"{command_for(program, logged)} >>{shlex.quote(str(rig.out))}/programs.log 2>&1 && "
            "exec sleep infinity")
        words = [array("q", log.read_bytes()) for log in logs]
    start = simulation.report["host"]["start_ns"]
    steady, paused = ([moment - start for moment in each[2:] if moment] for each in words)
    if min(len(steady), len(paused)) < STEADY_S[1] * 1000:
        raise ChildProcessError(f"{program} did not run to the end; it needs root. See {rig.out}")
    skews = sorted(distance(moment, steady) / 1000 for moment in paused
                   if STEADY_S[0] < moment / 1e9 < STEADY_S[1])
    # A loop that catches up passes the right phase by chance, but not for ten ticks running.
    after = [moment for moment in paused if moment > RESUME_S * 1e9]
    back = (after[i] / 1e6 - RESUME_S * 1000 for i in range(len(after) - 10)
            if after[i + 9] - after[i] > 8 * PERIOD_NS
            and all(distance(moment, steady) < 2000 for moment in after[i:i + 10]))
    return Trial(simulation, skews, max(each[1] for each in words) / 1e4, next(back, None))


def unchanged(program: str, rig: Rig) -> Outcome:
    alone = trial(rig, program)
    under = trial(rig, program, str(rig.prefix / "bin/cotime"), "run", "--period", f"{PERIOD_NS}ns", "--")
    return under.simulation.outcome(
        *(Figure(f"skew, {name}", under.skew_us(share), "us", target, f"alone {spoken(alone.skew_us(share))}")
          for name, share, target in (("median", 0.5, 1), ("p99", 0.99, 10))),
        Figure("CPU of the busier loop", under.cpu_percent, "%", 15, f"alone {spoken(alone.cpu_percent)}"),
        Figure("in phase again after the resume", under.back_ms, "ms", 1000),
        under.simulation.worst("recovery_ns"))
