"""The cases that run a whole host."""

import os
import subprocess
import time
from contextlib import ExitStack
from statistics import median

from by_hand import bound_beside_round_trip, cost
from figures import Figure, Outcome, spoken
from rig import Rig, Variant, floor
from simulation import Simulation

FERROWIND = "scenarios/ferrowind.toml"
OWN = "bench/suite/scenarios"
ERRORS = ("error_p99_ns", "error_worst_ns")


def error_goals(run: Simulation) -> list[Figure]:
    perfect = floor("bench_bracket")
    typical = median(guest["error_ns"]["p99"] for guest in run.report["guests"] if guest["error_ns"])
    return [run.worst("error_p99_ns", 100, f"a perfect clock shows {perfect['p99_ns']}"),
            run.worst("error_worst_ns", 250, f"a perfect clock shows {perfect['worst_ns']}"),
            Figure("true error, p99, median guest", typical, "ns")]


def ferrowind(variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, FERROWIND, variant)
    waits = [fault["ring_residence_ns"]["p50"]
             for fault in run.report["faults"] if fault.get("ring_residence_ns")]
    return run.outcome(*run.goals("avoidable_dropouts"), *map(run.worst, ("dropouts", "outside_synced_ns")),
                       *error_goals(run),
                       *run.goals("recovery_ns", "boot_recovery_ns"), run.worst("bound_p50_ns"),
                       Figure("wait in the saturated ring, median", max(waits, default=None), "ns"),
                       run.faults_that_missed())


def dropouts(scenario: str, variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, f"scenarios/dropouts/{scenario}.toml", variant, guests=24)
    return run.outcome(*run.goals("dropouts"), *map(run.worst, ERRORS), run.faults_that_missed())


def resume(variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/resume.toml", variant)
    return run.outcome(*run.goals("dropouts", "recovery_ns"), *map(run.worst, ERRORS))


def holdover(variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/holdover.toml", variant)
    widest = max(guest["holdover_bound_ns"] for guest in run.report["guests"])
    return run.outcome(Figure("bound after 20 s without a daemon", widest / 1000, "us", 50),
                       run.faults_that_missed())


def bound(variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/calm.toml", variant)
    return bound_beside_round_trip(rig, variant) + run.outcome(*map(run.worst, ("bound_p50_ns", *ERRORS)))


def modes(variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, FERROWIND, variant)
    keys = ("dropouts", *ERRORS, "recovery_ns", "boot_recovery_ns", "bound_p50_ns")
    return run.outcome(*map(run.worst, keys)) + cost(rig, 24, variant)


def unpinned(rig: Rig) -> Outcome:
    return cost(rig, 24, Variant(host_mode="windows"), pinned=False)


def scale(guests: int, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/calm.toml", guests=guests, seconds=6)
    return run.outcome(*map(run.worst, ("dropouts", *ERRORS, "bound_p50_ns"))) + cost(rig, guests, Variant())


def crowd(variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/crowd.toml", variant)
    return run.outcome(*run.goals("dropouts"), *error_goals(run), run.worst("bound_p50_ns"),
                       run.faults_that_missed())


def uneven(scenario: str, variant: Variant, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/{scenario}.toml", variant)
    return run.outcome(*run.goals("dropouts"), *map(run.worst, (*ERRORS, "recovery_ns")),
                       run.faults_that_missed())


def busy_cores(variant: Variant, rig: Rig) -> Outcome:
    """An endless loop competes for every core, the daemon's too."""
    with ExitStack() as stack:
        for core in os.sched_getaffinity(0):
            loop = stack.enter_context(
                subprocess.Popen(["taskset", "--cpu-list", str(core), "sh", "-c", "while :; do :; done"]))
            stack.callback(loop.kill)
        outcome = uneven("bursts", variant, rig)
    return outcome


def skew(rig: Rig) -> Outcome:
    run = Simulation(rig, "scenarios/actuators.toml")
    spread = run.report["firing_skew"]
    skews = [Figure(f"skew between guests, {part}, {share}", spread[f"{part}_ns"][share], "ns")
             for part in ("total", "clock") for share in ("p50", "p99")]
    return run.outcome(run.worst("lateness_p50_ns"), run.worst("lateness_p99_ns"), *skews)


def fleet(rig: Rig) -> Outcome:
    hosts = 400
    start = time.monotonic()
    run = Simulation(rig, "scenarios/fleet.toml", Variant(), "--virtual", "--random-faults",
                     "--hosts", str(hosts))
    took = time.monotonic() - start
    speed = hosts * run.report["seconds"] / took / len(os.sched_getaffinity(0))
    return run.outcome(Figure(f"{hosts} hosts in virtual time: real time taken", took, "s",
                              beside=f"{spoken(speed)} times real time for a host on one core"))
