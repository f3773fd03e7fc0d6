"""With processes for guests."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from qualifying import health, qualify
from rig import PREFIX, cotime, run

pytestmark = pytest.mark.usefixtures("short_holdover")


def test_a_host_with_nothing_running_gets_a_trial_that_leaves_nothing():
    report = qualify("--host")
    assert set("tsc cpus reference mapping ring lane clock holdover line".split()) < health(report).keys()
    assert report["measured"]["guest"]["line"]["fits"]
    assert not Path(report["measured"]["survey"]["regions"]).parent.exists()


def test_cpus_that_the_shell_may_not_use_are_compared_too():
    result = run("taskset", "-c", min(os.sched_getaffinity(0)), PREFIX / "bin/cotime", "qualify", "--json",
                 "--reference", "sundial", expect=1)
    cpus = json.loads(result.stdout)["measured"]["cpus"]
    assert 1 + cpus["compared"] + len(cpus["busy"]) + len(cpus["forbidden"]) == os.cpu_count()
    assert not os.sched_getaffinity(0) & set(cpus["forbidden"])


def test_a_setting_that_the_daemon_would_refuse_fails_with_its_words():
    text = cotime("qualify", "--reference", "sundial", expect=1).stdout
    assert "sundial" in text and text.endswith("FAIL\n")


def test_inside_a_guest_with_and_without_its_daemon(plant):
    plant.start_daemon()
    plant.boot("press")
    report = qualify("--clock", plant.clock("press"))
    assert [health(report)[link] for link in ("mapping", "read", "line")] == ["ok"] * 3
    plant.kill(plant.daemon)
    plant.wait_until("press", "HOLDOVER")
    [clock] = [check for check in qualify("--clock", plant.clock("press"), expect=1)["checks"]
               if check["health"] == "BROKEN"]
    assert "daemon: silent" in clock["detail"] and "cotime-host" in clock["fix"]


def test_a_guests_application_that_cannot_open_the_region_can_run_it(plant):
    plant.start_daemon()
    plant.boot("press")
    hidden = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
              'mount -t tmpfs tmpfs "$0" && exec "$@"', plant.regions]
    if subprocess.call([*hidden, "true"]) != 0:
        pytest.skip("this machine allows no private mount")
    result = run(*hidden, PREFIX / "bin/cotime", "qualify", "--clock", plant.clock("press"), "--seconds", 3,
                 "--json")
    assert "mapping" not in health(json.loads(result.stdout))


def test_wrong_usage(tmp_path):
    for arguments in (["--seconds", "nan"], ["--pause", "true"], ["--guest", "press", "--regions", tmp_path],
                      ["--guest", "press", "--cpu", 1], ["--vm", "none", "--connect", "test:///default"]):
        assert cotime("qualify", *arguments, expect=2).stderr
