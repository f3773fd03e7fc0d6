"""The cases that run a whole host in the live simulator."""

import json
import shlex
from dataclasses import replace
from statistics import median

from figures import Figure, Outcome
from harness import SOURCE, Rig, floor
from simulation import AS_WRITTEN, AUTO, SHARED, Setup, Simulation

OWN = "bench/suite/scenarios"
ERRORS = ("error_p99_ns", "error_worst_ns")


def dropouts(run: Simulation, target: float | None = None) -> list[Figure]:
    """A guest that stays out has no dropouts, so the time outside stands beside them."""
    return [run.worst("dropouts", target), run.worst("avoidable_dropouts", 0), run.worst("outside_synced_ns")]


def recovery_target_ms(setup: Setup) -> int:
    return 1000 if setup.guests.get("sync_hz") == "auto" else 250


def ferrowind(setup: Setup, rig: Rig) -> Outcome:
    shared = setup.guests.get("oscillator") == "shared"
    run = Simulation(rig, "scenarios/ferrowind.toml", setup)
    perfect = floor("bench_bracket")
    floors = "floor_to_host_ns" not in setup.guests  # Without them, half the path's asymmetry is error.
    typical = median(guest["error_ns"]["p99"] for guest in run.report["guests"] if guest["error_ns"])
    waits = [fault["ring_residence_ns"]["p50"]
             for fault in run.report["faults"] if fault.get("ring_residence_ns")]
    return run.outcome(
        *dropouts(run, 0 if shared else None),
        run.worst("error_p99_ns", 100 if floors else None, f"a perfect clock shows {perfect['p99_ns']}"),
        run.worst("error_worst_ns", 250 if floors else None, f"a perfect clock shows {perfect['worst_ns']}"),
        Figure("true error, p99, median guest", typical, "ns"), run.worst("bound_p50_ns"),
        run.worst("recovery_ns", recovery_target_ms(setup)),
        Figure("wait in the saturated ring, median", max(waits, default=None), "ns"),
        run.faults_that_missed())


def true_error(setup: Setup, rig: Rig) -> Outcome:
    run = Simulation(rig, "scenarios/ferrowind.toml", setup)
    columns = (("avoidable_dropouts", 0, "avoidable"), ("error_p99_ns", 100, "p99"),
               ("error_worst_ns", 250, "error"))
    return run.outcome(*(replace(run.worst(key, target), column=column) for key, target, column in columns),
                       run.faults_that_missed())


def hidden(direction: str, rig: Rig) -> Outcome:
    scenario = rig.out / "hidden.toml"
    scenario.write_text((SOURCE / OWN / "hidden.toml").read_text().replace("to_host", direction))
    run = Simulation(rig, str(scenario), SHARED | AUTO)
    guests = run.report["guests"]
    delayed, others = (max(guest["error_ns"]["worst"] for guest in half)
                       for half in (guests[:len(guests) // 2], guests[len(guests) // 2:]))
    return run.outcome(*dropouts(run, 0),
                       Figure("true error, worst, under 4 us hidden", delayed, "ns", others + 100),
                       Figure("true error, worst, of the other guests", others, "ns"),
                       run.faults_that_missed())


def recovery(setup: Setup, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/recovery.toml", setup)
    return run.outcome(*(run.worst(key, recovery_target_ms(setup))
                         for key in ("recovery_ns", "boot_recovery_ns")),
                       run.worst("avoidable_dropouts", 0), run.faults_that_missed())


def holdover(rig: Rig) -> Outcome:
    """The report's widest bound would not do: a boot's first readings are wider."""
    reading = shlex.join([str(rig.prefix / "bin/cotime"), "now", "--json"])
    run = Simulation(rig, f"{OWN}/holdover.toml", AS_WRITTEN, "--app",
                     f"sleep 26 && {reading} >{shlex.quote(str(rig.out))}/reading-$COTIME_SIM_GUEST")
    widest = max(json.loads((rig.out / f"reading-{guest}").read_text())["error_ns"]
                 for guest in range(len(run.report["guests"])))
    return run.outcome(Figure("bound after 20 s without a daemon", widest / 1000, "us", 50),
                       run.faults_that_missed())


def utc(setup: Setup, rig: Rig) -> Outcome:
    run = Simulation(rig, f"{OWN}/utc.toml", SHARED | AUTO | setup)
    return run.outcome(run.worst("translation_error_ns", 100), run.faults_that_missed())


def crowd(setup: Setup, rig: Rig) -> Outcome:
    run = Simulation(rig, "scenarios/crowd.toml", setup)
    return run.outcome(*dropouts(run, 0), *map(run.worst, (*ERRORS, "boot_recovery_ns", "recovery_ns")),
                       run.faults_that_missed())


def under_load(scenario: str, setup: Setup, rig: Rig) -> Outcome:
    run = Simulation(rig, scenario, setup)
    return run.outcome(*dropouts(run), *map(run.worst, (*ERRORS, "recovery_ns")), run.faults_that_missed())


def plant(name: str, rig: Rig) -> Outcome:
    run = Simulation(rig, f"scenarios/plant/{name}.toml",
                     Setup({"packaged_weight": rig.packaged_weight is not False,
                            "real_time_daemon": rig.real_time != "none"}))
    readings, firings = (run.report["rates_per_s"][key] for key in ("readings", "firings"))
    columns = {"dropouts": run.worst("dropouts", 0), "outside": run.worst("outside_synced_ns"),
               "boot": run.worst("boot_recovery_ns"), "back": run.worst("recovery_ns"),
               "worst": run.worst("error_worst_ns", 500),
               "read": Figure("readings", readings["reached"] / 1e6, "M/s",
                              beside=f"asked {readings['asked'] / 1e6:.3g}"),
               "fired": Figure("firings", firings["reached"], "/s", beside=f"asked {firings['asked']:,.0f}")}
    for edge in ("begin", "end"):
        latest = max(fault["late_ns"][edge] for fault in run.report["faults"] if "late_ns" in fault)
        columns[f"late {edge}"] = Figure(f"faults late to {edge}, worst", latest / 1e6, "ms")
    return run.outcome(*(replace(figure, column=column) for column, figure in columns.items()),
                       run.faults_that_missed())


def busy_cores(rig: Rig) -> Outcome:
    """An endless loop competes for every core."""
    scenario = rig.out / "busy.toml"
    loops = '\n[[event]]\nkind = "load"\nside = "host"\n'
    scenario.write_text((SOURCE / OWN / "bursts.toml").read_text() + loops)
    return under_load(str(scenario), AS_WRITTEN, rig)


def stalled_vcpus(rig: Rig) -> Outcome:
    run = Simulation(rig, "scenarios/stalled-vcpus.toml")
    one, two = (100 * run.report["firings_apart"][key]["share"] for key in ("one_thread", "two_threads"))
    return run.outcome(Figure("ticks over 100 us apart, one thread each", one, "%"),
                       Figure("ticks over 100 us apart, two threads each", two, "%", one / 10),
                       run.faults_that_missed())


def skew(rig: Rig) -> Outcome:
    run = Simulation(rig, "scenarios/actuators.toml")
    spread = run.report["firing_skew"]
    skews = [Figure(f"skew between guests, {part}, {share}", spread[f"{part}_ns"][share], "ns")
             for part in ("total", "clock") for share in ("p50", "p99")]
    return run.outcome(run.worst("lateness_p50_ns"), run.worst("lateness_p99_ns"), *skews)
