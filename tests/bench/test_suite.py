"""The benchmark suite runs, and cannot pass a figure that it should not."""

import io
import json
import os
import subprocess
import sys
import tomllib
from types import SimpleNamespace

from applications import TALLY, Tally, plant_mix
from controllers import attribute
from figures import Figure
from harness import SOURCE
from samples import judge_samples
from simulation import Setup
from time_spent import Paths, Phase
from tracing import ASLEEP, BLOCKED, READY, RUNNING, Change
from watch import Watch


def bench(out, *rows):
    return subprocess.run([sys.executable, "-B", SOURCE / "bench/suite/main.py", "--out", out,
                           "--prefix", os.environ["COTIME_PREFIX"], *rows], capture_output=True, text=True)


def test_cases_run_side_by_side_simulated_or_not(tmp_path):
    jobs = min(2, len(os.sched_getaffinity(0)) // 2)
    run = bench(tmp_path, "--jobs", str(jobs), "skew", "python")
    assert run.returncode == 0, run.stdout + run.stderr
    cases = json.loads((tmp_path / "bench.json").read_text())["cases"]
    assert list(cases) == ["skew", "python"]
    assert cases["skew"]["raw"]["simulation"]["held"]
    costs = {figure["name"]: figure["value"] for figure in cases["python"]["figures"]}
    assert costs["Python now"] > 0


def test_an_unknown_row_is_refused_by_name(tmp_path):
    run = bench(tmp_path, "scal")
    assert run.returncode == 2 and "no row scal" in run.stderr


def test_a_figure_that_is_missing_misses_its_target():
    assert [Figure("", value, target=100).met for value in (100, 101, None)] == [True, False, False]
    assert [Figure("", value, target=100, higher_is_better=True).met for value in (100, 99, None)] == [
        True, False, False]


def test_the_sampler_names_a_clock_that_is_outside_its_bound():
    """This daemon serves another reference than the one that the sampler compares with."""
    prefix = os.environ["COTIME_PREFIX"]
    run = subprocess.run([SOURCE / "bench/with-clock", prefix, "sh", "-c",
                          f'timeout 1 {prefix}/bench/peers_sampler "$COTIME_CLOCK"'],
                         env={**os.environ, "HOST_OPTIONS": "--reference tai --steering-limit-ppm 0.1"},
                         capture_output=True, text=True)
    outcome = judge_samples(run.stdout.splitlines(keepends=True), run.stderr.splitlines(), 1)
    assert "synced_within_1us, guest 0" in outcome.broken[0]


def test_dropouts_are_the_worst_guests_leavings_of_synced():
    statuses = [(0, 1), (0, 2), (1, 2), (0, 1), (0, 1), (1, 1), (0, 2), (0, 1)]
    lines = [f"{guest} {status} 10 30 300\n" for guest, status in statuses]
    outcome = judge_samples([*lines, "1 2 9"], [], 2)
    assert (outcome.figures[0].value, outcome.figures[0].met, outcome.broken) == (2, False, [])


def test_a_watch_counts_a_guest_that_stays_out_as_well_as_one_that_leaves(tmp_path):
    changes = [(0, 1, 1), (0, 4, 0), (0, 4.5, 1), (0, 5, 1), (0, 9, 0)]
    lines = "".join(f"{guest} {at * 1e9:.0f} {synced} 80\n" for guest, at, synced in changes)
    for guests, expected in ((1, [2, 1.5, 0]), (2, [2, 8, 1])):
        watch = Watch(io.StringIO(lines + "0 95"), tmp_path, guests)
        assert [figure.value for figure in watch.availability(2, 10)] == expected


def test_a_guests_own_boot_or_pause_excuses_one_spell_outside_and_only_if_it_ends(tmp_path):
    for times, expected in (([1, 5.5, 6], [0, 0]), ([1, 2, 3, 5.5, 6], [1, 1]), ([1, 5.5, 6, 7, 9], [1, 2]),
                            ([1, 4, 6], [1, 2]), ([1, 5.5], [1, 4.5]), ([], [0, 10])):
        lines = "".join(f"0 {at * 1e9:.0f} {1 - turn % 2} 80\n" for turn, at in enumerate(times))
        figures = Watch(io.StringIO(lines), tmp_path, 1).availability(0, 10, own_faults=[0, 5])
        assert [figure.value for figure in figures[:2]] == expected, times


def test_an_application_names_every_stamp_that_is_outside_its_bound(tmp_path):
    prefix, tally = os.environ["COTIME_PREFIX"], tmp_path / "tally"
    tally.write_bytes(bytes(TALLY.size))
    application = f'{prefix}/bench/bench_application 7 "$COTIME_CLOCK" {tally} 10000 10 0 {os.getpid()}'
    run = subprocess.run([SOURCE / "bench/with-clock", prefix, "sh", "-c",
                          f"{application} 2>&1 | head -3000"],
                         env={**os.environ, "HOST_OPTIONS": "--reference tai --steering-limit-ppm 0.1"},
                         capture_output=True, text=True, timeout=60)
    assert run.stdout.count(", guest 7: ") == 3000, run.stderr
    assert Tally(*TALLY.unpack(tally.read_bytes())).stamps > 1000


def test_a_hold_up_is_cotimes_only_if_one_of_its_programs_had_the_core():
    lines = ("1 90000", "1 90000 0:60000 8:30000", "1 90000 7:60000", "1 90000 8:30000 7:40000")
    assert [attribute(line, {7})[1:] for line in lines] == [(0, 90), (0, 90), (90, 0), (60, 30)]


def test_a_guests_path_passes_to_its_timing_thread_and_ends_when_it_is_synced():
    main, timing = 2**30, 2**30 + 1
    boot, steady = Phase("boot", 1, [9]), Phase("steady", 10, [20])
    paths = Paths(SimpleNamespace(agents=[SimpleNamespace(pid=main)]), [boot], steady)
    paths.timing[timing] = paths.guest_of[timing] = 0
    for change in ((2, main, RUNNING), (3, main, BLOCKED), (5, timing, READY), (6, main, RUNNING),
                   (8, timing, RUNNING), (10, timing, ASLEEP), (11, timing, READY), (13, timing, RUNNING),
                   (14, timing, ASLEEP)):
        paths.take(Change(*change))
    assert boot.paths[0] == {"start, asleep": 1000, "start, running": 1000, "start, blocked": 2000,
                             "rounds, ready": 3000, "rounds, running": 1000, "wake-ups": 0}
    assert paths.rounds == [[11, 1, 3]]


def test_a_plant_has_192_controllers_among_512_guests():
    mix = plant_mix(512)
    assert sum(work.fires_per_s >= 1000 for work in mix) == 192
    assert 12e6 <= sum(work.stamps_per_s for work in mix) < 13e6


def test_a_guest_that_never_syncs_is_caught():
    assert judge_samples(["0 2 10 30 300\n", "1 1 10 30 3000\n"], [], 2).broken


def test_a_setup_changes_the_top_level_and_adds_a_last_group():
    text = 'guests = 8\ntransport = "ring"\n\n[[group]]\nguests = "0-3"\n'
    varied = (Setup({"guests": 24}) | Setup({"pin_daemon": True}, {"sync_hz": "auto"})).applied_to(text)
    assert tomllib.loads(varied) == {"guests": 24, "transport": "ring", "pin_daemon": True,
                                     "group": [{"guests": "0-3"}, {"sync_hz": "auto"}]}
