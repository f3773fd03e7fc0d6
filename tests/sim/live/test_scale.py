"""As many guests as the machine has cores for, up to 256, on one daemon core."""

import os

from lab import Lab

CORES = len(os.sched_getaffinity(0))
GUESTS = min(256, 16 * max(1, CORES - 1))

SCENARIO = f"""
seconds = 9
guests = {GUESTS}

[[group]]
reads_per_s = 10000

[[group]]
guests = "0-3"
sync_hz = 32

[[group]]
guests = "4-5"
sync_hz = 512

[[event]]
kind = "stall"
share = 0.001
ms = [2, 8]

[[event]]
kind = "kill"
process = "host"
at = 4
until = 4.2

[[event]]
kind = "pause"
guests = "0-{GUESTS // 2 - 1}"
counter = "frozen"
at = 6
until = 7
"""


def test_half_of_a_full_host_resumes_at_once_without_a_herd(tmp_path):
    (tmp_path / "full.toml").write_text(SCENARIO)
    with Lab(tmp_path, cores_for_a_run=CORES) as lab:
        run = lab.start("out", tmp_path / "full.toml").result()
    run.assert_held()
    run.assert_none("dropouts")
    assert run.report["promises"]["recovery_3s"]["checked"] >= GUESTS * 2.5, run.output
