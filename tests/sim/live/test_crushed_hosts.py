"""Real-time loops leave a tenth of each core, and busy guests want all of that.

How late the guests are depends on the machine. The benchmark `goal-own/loops/busy` measures it, and
tests/sim/virtual/test_crushed_hosts.py shows the known bug on any machine.
"""

import os

from full_hosts import LOADS, host, pause_and_restart
from lab import Lab

CORES = min(4, len(os.sched_getaffinity(0)))
LOOPS = LOADS["real-time-loops"].replace("busy = 0.5", "busy = 0.9")


def test_guests_may_be_late_but_no_reading_is_wrong(tmp_path):
    (tmp_path / "host.toml").write_text(host(6 * CORES, CORES, 20) + LOOPS + pause_and_restart(5, 10))
    with Lab(tmp_path, cores_for_a_run=CORES + 1) as lab:
        run = lab.start("out", tmp_path / "host.toml").result()
    assert run.broken() <= {"recovery_3s"} and not run.report["known_bugs"], run.output
    assert run.report["promises"]["never_backwards"]["checked"] > 0, run.output
    # The loops starve the simulator too.
    assert all("this machine is too small" in failure for failure in run.report["failures"]), run.output
