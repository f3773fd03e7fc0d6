"""The cases that run in virtual time. They judge logic, and the simulator's own speed."""

import random
import time

from figures import Figure, Outcome
from harness import Rig
from simulation import AS_WRITTEN, Setup, Simulation


def timed(rig: Rig, scenario: str, setup: Setup, *options: str) -> tuple[Simulation, float]:
    start = time.monotonic()
    run = Simulation(rig, scenario, setup, "--virtual", *options)
    return run, time.monotonic() - start


def drawn(scenario: str, draw: str, hosts: int, setup: Setup, rig: Rig) -> Outcome:
    run, took = timed(rig, scenario, setup, draw, "--hosts", str(hosts))
    each = run.report["each_host"]
    return run.outcome(
        Figure(f"of {hosts} hosts, with an avoidable dropout", sum(h["avoidable_dropouts"] > 0 for h in each),
               target=0),
        Figure(f"of {hosts} hosts, with any dropout", sum(host["dropouts"] > 0 for host in each)),
        *map(run.worst, ("dropouts", "outside_synced_ns", "recovery_ns", "error_worst_ns")),
        Figure("real time taken", took, "s"))


def hour(rig: Rig) -> Outcome:
    run, _ = timed(rig, "bench/suite/scenarios/hour.toml", AS_WRITTEN, "--hosts", "10")
    return run.outcome(run.worst("dropouts", 0), *map(run.worst, ("error_worst_ns", "bound_worst_ns")),
                       run.faults_that_missed())


def events(rig: Rig) -> Outcome:
    """The same ten minutes with ten times the events: short faults of four kinds, at drawn times."""
    def took(count: int) -> tuple[Simulation, float]:
        lines = ["seconds = 600", "guests = 24"]
        for number in range(count):
            # The host's faults may not overlap, so each event has a share of the run to itself.
            at = round(1 + 590 * (number + random.random() / 2) / count, 3)
            guest = f'guests = "{random.randrange(24)}"'
            lines += ["[[event]]", f"at = {at}", f"until = {at + random.uniform(0.01, 0.07):.3f}",
                      *random.choice([
                          [guest, 'kind = "pause"', 'counter = "frozen"'],
                          [guest, 'kind = "delay"', 'direction = "to_host"', 'where = "hidden"', "ns = 2000"],
                          ['kind = "kill"', 'process = "host"'], ['kind = "neighbours"', "ns = 2000"]])]
        (rig.out / "events.toml").write_text("\n".join(lines))
        return timed(rig, str(rig.out / "events.toml"), AS_WRITTEN)

    (few, few_s), (many, many_s) = took(400), took(4000)
    return few.outcome(Figure("real time for 400 events", few_s, "s")) + many.outcome(
        Figure("real time for 4,000 events", many_s, "s", 10 * few_s))
