"""Every case of the suite, by name. The part before the first slash is its row."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import host_cases
import program_cases
import virtual_cases
from audit_year import audit_year
from cell import cell
from commands import commands
from costs import agent_cost, idle_host
from figures import Outcome
from full_host import Layout
from goals import Goal, measure, resume
from host_faults import churn, crash_loop
from libvirt_commands import libvirt_commands
from lost_cycles import lost_cycles
from outage import outage
from harness import Rig
from packaged_slice import packaged_slice
from simulation import AS_WRITTEN, AUTO, LANE, NO_FLOORS, ON_TAI, POLLING, RING, SHARED, STANDBY, Setup
from soak import soak
from standby import idle_standby
from time_spent import time_spent
from unchanged import unchanged

Case = Callable[[Rig], Outcome]
ONLY_WHEN_NAMED = ("long-outage", "fleet", "soak", "thousand", "slice", "goal", "goal-own", "plant", "dense",
                   "round", "cycles", "time", "cell", "standby", "resume", "absence")
# These have the machine to themselves, whatever --jobs says.
ALONE = ("full-host", "thousand", "cpu", "crowd", "reads", "calls", "commands", "peers", "paths", "fleet",
         "plant", "dense", "round", "cycles", "time", "cell", "standby", "resume",
         *(f"{row}/{case}" for row in ("goal", "goal-own") for case in ("512", "1024", "reads")))
FAULTS = ("frequent-stalls", "saturated-ring", "preempted-daemon", "crash-loop", "short-outage")
GUESTS = {"own-128": AS_WRITTEN, "own-auto": AUTO, "shared-128": SHARED, "shared-auto": SHARED | AUTO}
WAYS = {"default": AS_WRITTEN, "ring": RING, "lane": LANE, "no-floors": NO_FLOORS,
        "ring-no-floors": RING | NO_FLOORS}


def simulated() -> dict[str, Case]:
    cases: dict[str, Case] = {}
    for name, setup in GUESTS.items():
        cases |= {f"ferrowind/{name}/{way}": partial(host_cases.ferrowind, setup | change)
                  for way, change in WAYS.items()}
        cases[f"recovery/{name}"] = partial(host_cases.recovery, setup)
    cases["ferrowind/own-128/polling"] = partial(host_cases.ferrowind, POLLING)
    cases |= {f"crowd/{name}": partial(host_cases.crowd, GUESTS[name]) for name in ("own-128", "shared-auto")}
    cases |= {f"hidden/{direction}": partial(host_cases.hidden, direction)
              for direction in ("to_host", "to_guest")}
    cases["holdover"] = host_cases.holdover
    cases["utc/default"] = partial(host_cases.utc, AS_WRITTEN)
    cases["utc/declared"] = partial(host_cases.utc, Setup({"steering_limit_ppm": 1}))
    cases |= {f"faults/{name}": partial(host_cases.under_load, f"scenarios/dropouts/{name}.toml",
                                        Setup({"guests": 24})) for name in FAULTS}
    cases |= {f"uneven/{name}": partial(host_cases.under_load, f"{host_cases.OWN}/{name}.toml", AS_WRITTEN)
              for name in ("mixed", "bursts")}
    cases |= {f"plant/{name}": partial(host_cases.plant, name)
              for name in ("boot", "crash-loop", "churn", "real-time-loops", "dense")}
    cases["uneven/busy-cores"] = host_cases.busy_cores
    cases["full-host/ferrowind"] = partial(host_cases.under_load, "scenarios/full-host.toml", AS_WRITTEN)
    cases |= {f"unchanged/{program}": partial(unchanged, program) for program in ("cyclictest", "linuxcnc")}
    for name, setup in (("own", AS_WRITTEN), ("steered", SHARED | AUTO | ON_TAI)):
        cases |= {f"absence/{name}/{way}": partial(host_cases.under_load, f"{host_cases.OWN}/absence.toml",
                                                   setup | change)
                  for way, change in (("standby", STANDBY), ("alone", AS_WRITTEN))}
    return cases | {"skew": host_cases.skew, "stalled-vcpus": host_cases.stalled_vcpus}


def on_the_real_counter() -> dict[str, Case]:
    cases: dict[str, Case] = {
        "outage/daemon": partial(outage, 20, 28, "daemon"),
        "outage/agents": partial(outage, 20, 28, "agents"),
        "outage/two-minutes": partial(outage, 60, 120, "daemon"),
        "long-outage": partial(outage, 600, 1200, "daemon"),
        "cpu/24": partial(idle_host, guests=24, target=2.5),
        "cpu/4-cores": partial(idle_host, guests=24, cores=4, target=2.5),
        "cpu/2-cores": partial(idle_host, guests=24, cores=2),
        "cpu/own": partial(idle_host, guests=24, oscillator="own"),
        "cpu/1": partial(idle_host, guests=1),
        "cpu/256": partial(idle_host, guests=256, target=15),
        "reads": program_cases.reads, "python": program_cases.python, "actuator": program_cases.actuator,
        "loops": program_cases.loops, "peers": program_cases.peers, "soak": soak, "slice": packaged_slice}
    cases |= {f"calls/{state}": partial(program_cases.calls, state)
              for state in ("synced", "outage", "holdover", "unbounded")}
    cases |= {f"commands/libvirt-{vms}": partial(libvirt_commands, vms) for vms in (1, 256)}
    return cases | {f"commands/{guests}": partial(commands, guests) for guests in (1, 256)}


def unprivileged(guests: int, cores: int) -> Layout:
    return Layout(guests, cores, busy_guests=guests <= 24, packaged_weight=False, real_time="none")


def on_a_full_host() -> dict[str, Case]:
    cases: dict[str, Case] = {}
    for oscillator, cpu_target in (("shared", 8), ("own", 35)):
        for guests, cores, synced_in_s in ((24, 8, 0.5), (24, 4, 1), (24, 2, 3), (256, 8, 1), (256, 4, 2),
                                           (512, 4, 3)):
            goal = Goal(unprivileged(guests, cores), synced_in_s, synced_in_s,
                        cpu_target if (guests, cores) == (24, 8) else None)
            cases[f"full-host/{guests}-on-{cores}/{oscillator}"] = partial(measure, goal, oscillator)
        cases[f"thousand/{oscillator}"] = partial(measure, Goal(unprivileged(1024, 32)), oscillator)
        for to_a_core in (64, 512):
            goal = Goal(Layout(2 * to_a_core, 2, busy_guests=True))
            cases[f"dense/{to_a_core}-to-a-core/{oscillator}"] = partial(measure, goal, oscillator)
    return cases


def goals() -> dict[str, Case]:
    """The main job's targets. `goal` has shared oscillators, and only it has targets for CPU."""
    plant = Goal(Layout(512, 32, applications=True), 1, 0.3)
    hosts = {
        "512/boot": plant,
        "512/crashes": replace(plant, meanwhile=crash_loop),
        "512/churn": replace(plant, meanwhile=churn),
        "loops/staggered": Goal(Layout(24, 4, controllers="staggered", real_time="all")),
        "loops/drawn": Goal(Layout(24, 6, controllers="drawn", real_time="all")),
        "loops/busy": Goal(Layout(24, 4, busy_guests=True, controllers="staggered", real_time="all")),
        "128/on-2": Goal(Layout(128, 2, busy_machine=True)),
        "24/on-8": Goal(Layout(24, 8, busy_guests=True), 0.15, 0.1, 7.5),
        "24/on-4": Goal(Layout(24, 4, busy_guests=True)),
        "24/on-2": Goal(Layout(24, 2, busy_guests=True)),
        "256/on-4": Goal(Layout(256, 4), 0.5, 0.25, 25),
        "256/bare": Goal(unprivileged(256, 4), 1.5, 1.5),
        "1024/on-8": Goal(Layout(1024, 8), 1.2, 0.45, 65),
        "1024/on-4": Goal(Layout(1024, 4))}
    cases: dict[str, Case] = {}
    for row, oscillator in (("goal", "shared"), ("goal-own", "own")):
        for name, goal in hosts.items():
            cases[f"{row}/{name}"] = partial(
                measure, goal if oscillator == "shared" else replace(goal, cpu_percent=None), oscillator)
        cases[f"{row}/agent"] = partial(agent_cost, oscillator=oscillator)
        cases[f"{row}/ferrowind"] = partial(host_cases.true_error,
                                            SHARED | AUTO if oscillator == "shared" else AS_WRITTEN)
    return cases | {"goal/reads": program_cases.read_ratios}


def after_a_pause() -> dict[str, Case]:
    """The guests have no ring, as VMs on the default carrier have none."""
    hosts = {"24-on-8": (Layout(24, 8, busy_guests=True), 0.05), "256-on-4": (Layout(256, 4), 0.1),
             "loops": (Layout(24, 4, controllers="staggered", real_time="all"), 0.05)}
    return {f"resume/{name}": partial(resume, Goal(layout, recovery_s=target, ring=False))
            for name, (layout, target) in hosts.items()}


def cost_of_a_round() -> dict[str, Case]:
    """Each host comes twice: with no ring, as VMs on the default carrier are, and with one."""
    loops = Layout(24, 4, controllers="staggered", free_cores=1, real_time="all")
    hosts = {
        "loops": (Goal(loops, round_us=15), "own"),
        "isolated": (Goal(replace(loops, isolated=True), round_us=15), "own"),
        "24-own": (Goal(Layout(24, 8, busy_guests=True), cpu_percent=30), "own"),
        "512-own": (Goal(Layout(512, 32, applications=True), cpu_percent=263), "own"),
        "1024-shared": (Goal(Layout(1024, 8), cpu_percent=80), "shared"),
        "1024-own": (Goal(Layout(1024, 8), boot_s=2), "own"),
        "4096-shared": (Goal(Layout(4096, 32)), "shared")}
    # Their rates, and the share of each period for which they work.
    controllers = {"sleeping": ([1000], 50), "spinning": ([1000], 100),
                   "plant": ([1000, 2000, 4000, 8000], 30)}
    cases: dict[str, Case] = {}
    for way, ring in (("lane", False), ("ring", True)):
        for name, (goal, oscillator) in hosts.items():
            cases[f"round/{name}/{way}"] = partial(measure, replace(goal, ring=ring), oscillator)
        for name, (rates_hz, busy_percent) in controllers.items():
            cases[f"cycles/{name}/{way}"] = partial(lost_cycles, rates_hz, busy_percent, "own", ring)
        cases[f"cycles/plant-shared/{way}"] = partial(lost_cycles, *controllers["plant"], "shared", ring)
    cases |= {f"time/{name}": partial(time_spent, goal.layout, oscillator)
              for name, (goal, oscillator) in hosts.items() if name != "isolated"}
    return cases | {"time/crushed": partial(time_spent, Layout(1024, 2), "own")}


def in_a_cell() -> dict[str, Case]:
    return {f"cell/{oscillator}/{name}": partial(cell, oscillator, standby)
            for oscillator in ("shared", "own") for name, standby in (("standby", True), ("alone", False))}


def beside_a_daemon() -> dict[str, Case]:
    loops = Layout(24, 4, controllers="staggered", free_cores=1, real_time="all")
    hosts = {"busy": Layout(24, 8, busy_guests=True), "loops": loops,
             "isolated": replace(loops, isolated=True), "no-free-core": replace(loops, free_cores=0)}
    return {f"standby/{name}": partial(idle_standby, layout) for name, layout in hosts.items()}


def in_virtual_time() -> dict[str, Case]:
    return {"paths": partial(virtual_cases.drawn, "scenarios/paths.toml", "--random-paths", 2000, AS_WRITTEN),
            "fleet": partial(virtual_cases.drawn, "scenarios/fleet.toml", "--random-faults", 400, AS_WRITTEN),
            "virtual-hour": virtual_cases.hour, "events": virtual_cases.events,
            "audit": audit_year, "model": program_cases.model}


CASES = (goals() | cost_of_a_round() | on_a_full_host() | simulated() | on_the_real_counter()
         | in_a_cell() | beside_a_daemon() | after_a_pause() | in_virtual_time())


def row_of(name: str) -> str:
    return name.partition("/")[0]


def is_under(name: str, row: str) -> bool:
    return f"{name}/".startswith(f"{row.rstrip('/')}/")
