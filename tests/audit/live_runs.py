"""Runs the independent check from a test."""

import json
import os

import audit
from rig import PREFIX
from stolen_time import StolenTime, require_quiet_machine

# A frozen core is an outage that the scenario does not know of. Only these promises feel one.
ABOUT_TIME = {"recovery_3s", "ride_through", "shared_ride_through", "stays_synced"}
# For the scenarios that break the manual's assumption that some file is left. The verdict limits its size.
AFTER_UNWATCHED_LOSS = ["handles-disagree-after-a-loss"]


def excuse_s(breach, stolen, start_ns):
    late_s = breach.get("late_s", 0)
    frozen_s = stolen.frozen_s(breach["at"] - 3, breach["at"] + 3 + late_s, start_ns)
    return frozen_s * (frozen_s > late_s)


def run(scenario, out, *more, words=("--reads-per-s", 33000, "--calls-per-s", 4, "--keep", "--capture")):
    options = audit.parse(list(map(str, [PREFIX, scenario, "--tools", PREFIX / "tests", *words])))
    with StolenTime(os.sched_getaffinity(0)) as stolen:
        result = audit.run(options, scenario, out, *more)
    start_ns = json.loads((out / "faults.json").read_text())["start_ns"]
    excuses = [excuse_s(breach, stolen, start_ns) for breach in result["breaches"]]
    return {**result, "stolen_s": min(excuses, default=0)}


def assert_held(result, known_bugs=()):
    broken = {breach["promise"] for breach in result["breaches"]}
    if broken and broken <= ABOUT_TIME:
        require_quiet_machine(result["stolen_s"])
    assert result["breaches"] == []
    assert set(result["known_bugs"]) <= set(known_bugs)
