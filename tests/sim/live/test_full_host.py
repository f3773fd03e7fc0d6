"""The hardest reference load, briefly: 24 busy guests on 2 cores."""

import os

import pytest
from full_hosts import BUSY_VCPUS, assert_back_within_3_s, host, pause_and_restart
from lab import Lab

ONLY_SYNCED = "4"  # In the page's plots, one bit for each status that was read.


def simulate(folder, scenario):
    (folder / "host.toml").write_text(scenario)
    with Lab(folder, cores_for_a_run=len(os.sched_getaffinity(0))) as lab:
        return lab.start("out", folder / "host.toml").result()


@pytest.mark.parametrize("oscillator", ["own", "shared"])
def test_synced_comes_within_3_s_of_a_boot_a_pause_and_a_restart(tmp_path, oscillator):
    run = simulate(tmp_path, host(24, 2, 10.5, oscillator) + BUSY_VCPUS + pause_and_restart(3.2, 6.9))
    assert_back_within_3_s(run, 3)


def test_guests_come_back_when_an_absurd_load_ends(tmp_path):
    absurd = ('[[event]]\nkind = "load"\nside = "host"\nthreads = 200\nat = 1.5\nuntil = 5.5\n'
              '[[event]]\nkind = "pause"\ncounter = "frozen"\nat = 1.2\nuntil = 1.6\n')
    run = simulate(tmp_path, host(8, 2, 9.5) + BUSY_VCPUS + absurd)
    assert run.broken() <= {"recovery_3s"}, run.output
    assert run.report["worst"]["recoveries_not_judged"]["value"] == 0, run.output
    for guest in range(8):
        assert set(run.plotted(guest, "statuses", 8.5, 9.5)) == {ONLY_SYNCED}, run.output


def test_a_quota_holds_the_daemon_to_its_share(tmp_path):
    quota = '[[event]]\nkind = "quota"\nprocess = "host"\nshare = 0.3\n'
    run = simulate(tmp_path, 'host_mode = "poll"\n' + host(1, 2, 2) + quota)
    assert run.faults("quota")[0]["landed"] >= 10, run.output
    assert 20 < run.report["daemon"]["cpu_percent"] < 36, run.output
