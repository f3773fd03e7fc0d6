"""A cycle on TAI, while the shipped daemon is killed and started again."""

import json
import subprocess
import sys
import time
from datetime import datetime, timezone

from rig import PREFIX, SOURCE, WITH_BINDING, run
from test_hosts import ON_TIME, TAI_OFFSET_NS, Host, about_now

UNTRUSTED = 2
PROGRAM = SOURCE / "tests/daemon/utc/tai_cycle.py"

# Each change of rate is the whole limit, and comes as an outage begins.
SCENARIO = """
seconds = 8
guests = 1
steering_limit_ppm = 1
group = [{oscillator = "shared"}]
event = [{kind = "system_clock", rate_ppm = 54}, {kind = "system_clock", rate_ppm = 1, at = 4, until = 6},
         {kind = "kill", process = "host", at = 4, every = 1, lasts = 0.3}]
"""


def check_bounds(ticks, tai):
    on_time = [tick[1:] for tick in ticks if tick[0] == ON_TIME]
    assert on_time
    assert all(tai(before) - error <= told <= tai(after) + error for told, error, before, after in on_time)
    print(f"{len(on_time)} of {len(ticks)} ticks on time, within {max(tick[1] for tick in on_time)} ns")


def test_no_tick_is_untrusted_in_twenty_kills_of_the_daemon(plant, tmp_path):
    host = Host(plant, "north", about_now(), utc_ppm=54)
    program = host.start(sys.executable, "-B", PROGRAM, tmp_path / "ticks", stdout=subprocess.PIPE,
                         env=WITH_BINDING | {"COTIME_CLOCK": str(host.clock("press"))})

    def wait_for_margin():
        since = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        assert any(int(line) > since for line in program.stdout)

    for _ in range(20):
        wait_for_margin()
        host.kill(host.daemon)
        host.launch("north", raw_offset=0)
    wait_for_margin()
    program.terminate()
    assert program.wait() == 0
    ticks = json.loads((tmp_path / "ticks").read_text())
    check_bounds(ticks, host.tai)
    assert [tick for tick in ticks if tick[0] == UNTRUSTED] == []


def test_no_tick_is_on_time_outside_its_bound_in_the_simulator(tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    app = f"echo $COTIME_SIM_START_NS > {tmp_path}/start; exec {sys.executable} -B {PROGRAM} {tmp_path}/ticks"
    run(PREFIX / "bin/cotime", "sim", tmp_path / "scenario.toml", "--out", tmp_path / "out", "--app", app,
        env=WITH_BINDING)
    start = int((tmp_path / "start").read_text())
    first_date = int(datetime(2030, 6, 30, 12, tzinfo=timezone.utc).timestamp()) * 10**9

    def tai(truth):
        elapsed = truth - start
        steered = elapsed * 54e-6 + min(max(elapsed - 4e9, 0), 2e9) * 1e-6
        return first_date + TAI_OFFSET_NS + elapsed + round(steered)

    check_bounds(json.loads((tmp_path / "ticks").read_text()), tai)
