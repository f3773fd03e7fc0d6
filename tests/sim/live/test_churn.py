"""Most guests of a large host reboot or are paused every few seconds, beside steady ones."""

import os

from lab import Lab

CORES = min(32, len(os.sched_getaffinity(0)))
TWELFTH = CORES * 5 // 4  # Of the guests, which makes 480 on 32 cores.


def guests(first, last):
    return f'guests = "{first * TWELFTH}-{last * TWELFTH - 1}"'


SCENARIO = f"""seconds = 30
guests = {12 * TWELFTH}
group = [{{{guests(4, 12)}, reads_per_s = 1000}}]
event = [
  {{kind = "kill", process = "guest", {guests(4, 7)}, at = 4, until = 26, every = 3, lasts = 1}},
  {{kind = "kill", process = "guest", {guests(7, 10)}, at = 5.5, until = 26, every = 3, lasts = 1}},
  {{kind = "pause", counter = "frozen", {guests(10, 12)}, at = 4.2, until = 26, every = 2, lasts = 1}},
]
"""


def test_the_simulator_keeps_up_and_no_guest_drops_out(tmp_path):
    (tmp_path / "churn.toml").write_text(SCENARIO)
    with Lab(tmp_path, cores_for_a_run=CORES) as lab:
        run = lab.start("out", tmp_path / "churn.toml").result()
    run.assert_held()
    run.assert_none("dropouts")
