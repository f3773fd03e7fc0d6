"""Guests and real-time loops on chosen cores."""

import os
import subprocess

import pytest
from prerequisites import require
from rig import PREFIX, responders_of, wait_for

CORES = sorted(os.sched_getaffinity(0))[:4]


def on(core):
    return ["taskset", "-c", core]


def await_return(plant):
    waiting = list(plant.agents)

    def all_are_back():
        waiting[:] = [name for name in waiting if plant.in_guest(name, "now")["status"] != "SYNCED"]
        return not waiting

    wait_for(all_are_back, 3, "return to SYNCED")


@pytest.fixture(autouse=True)
def may_be_real_time():
    require(subprocess.call(["chrt", "-f", "98", "true"]) == 0, "real-time priority")


def tied_to(cores):
    return {"preexec_fn": lambda: os.sched_setaffinity(0, cores)}


def start_loops(plant, cores, period_ns, share, *words):
    loops = [plant.start(*on(core), PREFIX / "tests/real-time-loop", period_ns, int(period_ns * share),
                         period_ns * number // len(cores), *words, stdout=subprocess.PIPE)
             for number, core in enumerate(cores)]
    assert all(loop.stdout.readline() for loop in loops)
    return loops


def raised(daemon):
    return sum(os.sched_getparam(responder).sched_priority > 0 for responder in responders_of(daemon))


def boot_on(plant, cores, *flags):
    plant.start_daemon("off", *flags, **tied_to(cores))
    for number, core in enumerate(2 * cores):
        plant.boot(f"guest{number}", "--rescue-priority", 0, **tied_to([core]))
    wait_for(lambda: raised(plant.daemon) == 0, 20, "normal priority")
