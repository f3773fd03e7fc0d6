"""Guests that get too little of their cores. Virtual time forces that, however fast this machine is."""

import json
import subprocess

from known_bug import known_bug, the_bug
from rig import PREFIX

GUESTS = 24
HOST = f'seconds = 20\nguests = {GUESTS}\n[[group]]\nsync_hz = "auto"\n'
# Each of 64 busy guests has the core for a slice of 4 ms in its turn.
SIXTY_FOUR_TO_A_CORE = f'[[event]]\nkind = "gaps"\nprocess = "guest"\nms = [150, 350]\nshare = {63 / 64}\n'
# Busy guests want the tenth of each core that real-time loops leave. All are paused, and the daemon crashes.
HEAVY_LOOPS = """event = [{kind = "load"}, {kind = "load", side = "host", real_time = true, busy = 0.9},
         {kind = "pause", counter = "frozen", at = 5, until = 5.5},
         {kind = "kill", process = "host", at = 10, until = 10.3}]
cores = 4
"""


def simulate(folder, scenario, hosts):
    """It asserts the manual's limit: SYNCED may be late or end, but no reading is wrong."""
    (folder / "host.toml").write_text(scenario)
    result = subprocess.run([PREFIX / "bin/cotime", "sim", folder / "host.toml", "--virtual", "--seed", "1",
                             "--hosts", str(hosts), "--out", folder], capture_output=True, text=True)
    assert result.returncode in (0, 1), result.stderr
    report = json.loads((folder / "report.json").read_text())
    broken = {name for name, promise in report["promises"].items() if not promise["held"]}
    assert broken <= {"recovery_3s"} and not report["failures"] and not report["known_bugs"], result.stdout
    assert all(guest["outside_synced_ns"] < 19e9 for guest in report["guests"]), "a guest stayed out"
    return report


@known_bug("busy-guests-beside-heavy-real-time-loops")
def test_64_busy_guests_to_a_core_are_synced_within_3_s_of_their_boot(tmp_path):
    report = simulate(tmp_path, HOST + SIXTY_FOUR_TO_A_CORE, hosts=4)
    with the_bug():
        assert report["worst"]["boot_recovery_ns"]["value"] <= 3e9


@known_bug("busy-guests-beside-heavy-real-time-loops")
def test_busy_guests_stay_synced_beside_real_time_loops_of_90_percent(tmp_path):
    report = simulate(tmp_path, HEAVY_LOOPS + HOST, hosts=12)
    assert report["promises"]["recovery_3s"]["checked"] >= 3 * GUESTS
    assert report["worst"]["recovery_ns"]["value"] <= 3e9  # Only a boot may be late.
    with the_bug():
        assert report["worst"]["dropouts"]["value"] == 0
