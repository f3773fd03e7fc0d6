"""Real-time loops leave a tenth of each core, and busy guests want all of that."""

import os

from full_hosts import LOADS, assert_back_within_3_s, host, pause_and_restart
from known_bug import known_bug, the_bug
from lab import Lab

CORES = min(4, len(os.sched_getaffinity(0)))
LOOPS = LOADS["real-time-loops"].replace("busy = 0.5", "busy = 0.9")


@known_bug("busy-guests-beside-heavy-real-time-loops")
def test_every_guest_is_synced_within_3_s_and_stays(tmp_path):
    (tmp_path / "host.toml").write_text(host(6 * CORES, CORES, 20) + LOOPS + pause_and_restart(5, 10))
    with Lab(tmp_path, cores_for_a_run=CORES + 1) as lab:
        run = lab.start("out", tmp_path / "host.toml").result()
    assert run.broken() <= {"recovery_3s"}, run.output
    # The loops starve the simulator too.
    assert all("this machine is too small" in failure for failure in run.report["failures"]), run.output
    with the_bug():
        assert_back_within_3_s(run, 3)
        assert run.report["worst"]["dropouts"]["value"] == 0, run.output
