"""A program that is refused its real-time priority keeps the time, and names the true cause."""

import json
import os
import subprocess

import pytest
from prerequisites import require
from rig import PREFIX, cotime, of_each_thread, wait_for

UNPRIVILEGED = ["setpriv", "--bounding-set", "-sys_nice"] if os.geteuid() == 0 else []
LIMITED = ["prlimit", "--rtprio=0", *UNPRIVILEGED]
NO_BUDGET = ["env", f"LD_PRELOAD={PREFIX}/tests/refuse-priority.so"]


def start_both(plant, wrapper, priority):
    def start(program, *flags):
        return plant.start(*wrapper, PREFIX / "bin" / program, "--regions", plant.regions,
                           "--rescue-priority", priority, "--state", plant.folder / program, *flags,
                           stderr=subprocess.PIPE, text=True)

    programs = [start("cotime-host", "--metrics", "off"),
                start("cotime-guest", "--name", "press", "--clock", plant.clock("press"))]
    plant.wait_until("press", "SYNCED")
    return programs


def shortfalls(plant):
    status = plant.on_host("status")
    return [[name for name in program.get("shortfalls", []) if name.startswith("priority")]
            for program in (status["daemon"], *status["guests"])]


@pytest.mark.parametrize(("wrapper", "shortfall", "cause", "other_cause"), [
    pytest.param(LIMITED, "priority_limit", "RLIMIT_RTPRIO", "cgroup", id="limit"),
    pytest.param(NO_BUDGET, "priority_cgroup", "cgroup", "RLIMIT_RTPRIO", id="cgroup")])
def test_status_doctor_qualify_and_the_log_name_the_cause(plant, wrapper, shortfall, cause, other_cause):
    require(wrapper is LIMITED or subprocess.call(["chrt", "-f", "98", "true"]) == 0, "real-time priority")
    programs = start_both(plant, wrapper, 98)
    wait_for(lambda: shortfalls(plant) == [[shortfall]] * 2, 10, "shortfalls")
    qualified = subprocess.run([PREFIX / "bin/cotime", "qualify", "--seconds", "3", "--json", "--clock",
                                plant.clock("press")], stdout=subprocess.PIPE).stdout
    for links in plant.on_host("doctor")["links"], json.loads(qualified)["checks"]:
        assert [cause in link["fix"] for link in links if link["link"] == "features"] == [True, True]
    for program in programs:
        assert {stat.split()[39] for stat in of_each_thread(program.pid, "stat").values()} == {"0"}
        program.terminate()
        log = program.communicate()[1]
        assert cause in log and other_cause not in log


def test_a_program_that_asks_for_no_priority_lacks_none(plant):
    start_both(plant, LIMITED, 0)
    assert "priority" not in cotime("doctor", "--regions", plant.regions).stdout
    assert shortfalls(plant) == [[], []]
