"""Fixed-seed slices of `cotime sim --virtual`."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from known_bug import known_bug, the_bug

COTIME = Path(os.environ["COTIME_PREFIX"]) / "bin" / "cotime"


def sim(*arguments):
    return subprocess.run([COTIME, "sim", *map(str, arguments)], capture_output=True, text=True)


def run_virtual(scenario, out, *arguments):
    result = sim(scenario, "--virtual", "--out", out, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "VIRTUAL" in result.stdout
    return json.loads((out / "report.json").read_text())


def written(folder, text):
    (folder / "scenario.toml").write_text(text)
    return folder / "scenario.toml"


def random_faults_break_no_promise(tmp_path, transport, mode, hosts):
    text = f"seconds = 120\nguests = 8\ntransport = '{transport}'\nhost_mode = '{mode}'\n"
    scenario = written(tmp_path, text)
    report = run_virtual(scenario, tmp_path, "--random-faults", "--hosts", hosts, "--seed", 1)
    assert len(report["each_host"]) == hosts
    assert report["broken_assumptions"] == []
    assert report["promises"]["recovery_3s"]["checked"] > 32 * hosts


def test_guests_on_a_shared_oscillator_are_no_herd_when_they_settle(tmp_path):
    scenario = Path(__file__).parents[3] / "scenarios/ferrowind-shared.toml"
    report = run_virtual(scenario, tmp_path, "--random-faults", "--hosts", 40, "--seed", 1)
    assert len(report["each_host"]) == 40


@pytest.mark.parametrize(("transport", "mode"), [("ring", "windows"), ("lane", "poll"), ("both", "windows")])
def test_random_faults_break_no_promise(tmp_path, transport, mode):
    random_faults_break_no_promise(tmp_path, transport, mode, hosts=6)


@pytest.mark.parametrize("reference", ["raw", "tai"])
def test_random_faults_of_a_daemon_and_its_standby_break_no_promise(tmp_path, reference):
    text = f"seconds = 60\nguests = 4\nstandby = true\nsteering_limit_ppm = 1\nreference = '{reference}'"
    report = run_virtual(written(tmp_path, text), tmp_path, "--random-faults", "--hosts", 6, "--seed", 1)
    assert report["avoidable_by_reason"]["single_failure"] == 0 < report["dropouts_by_cause"]["daemon_outage"]


def test_random_faults_keep_to_what_a_shared_oscillator_assumes(tmp_path):
    group = "group = [{oscillator = 'shared', sync_hz = 'auto'}]"
    scenario = written(tmp_path, f"seconds = 120\nguests = 4\n{group}")
    report = run_virtual(scenario, tmp_path, "--random-faults", "--hosts", 16, "--seed", 1)
    assert report["broken_assumptions"] == []


def test_a_bound_that_creeps_past_1_us_costs_one_dropout(tmp_path):
    text = """seconds = 200
guests = 4
group = [{envelope_step_ppm = 0, envelope_ramp_ppm_per_s = 0, sine_ppm = 0, walk_ppb = 0}]
event = [{kind = "kill", process = "host", at = 10}]"""
    report = run_virtual(written(tmp_path, text), tmp_path, "--seed", 1)
    assert [guest["dropouts"] for guest in report["guests"]] == [1] * 4


def test_delay_hidden_on_every_path_shows_as_a_dropout_and_as_time_lost(tmp_path):
    text = """seconds = 20
guests = 2
event = [{kind = "delay", direction = "to_host", where = "hidden", ns = 4000, at = 5}]"""
    report = run_virtual(written(tmp_path, text), tmp_path, "--seed", 1)
    assert report["dropouts_by_cause"]["no_clean_sample"] == 2
    assert report["worst"]["outside_synced_ns"]["value"] > 12e9  # Out within 3 s, and for good.
    assert report["worst"]["recoveries_not_judged"]["value"] == 1
    printed = sim(written(tmp_path, text), "--virtual", "--seed", 1, "--out", tmp_path).stdout
    assert "could not be judged" in printed and "Every promise held" not in printed


def test_no_dropout_when_half_of_a_full_host_resumes_at_once(tmp_path):
    events = """seconds = 9
guests = 256
group = [{guests = "0-3", sync_hz = 32}, {guests = "4-5", sync_hz = 512}]
event = [
  {kind = "stall", share = 0.001, ms = [2, 8]},
  {kind = "kill", process = "host", at = 4, until = 4.2},
  {kind = "pause", guests = "0-127", counter = "frozen", at = 6, until = 7},
]"""
    assert run_virtual(written(tmp_path, events), tmp_path, "--seed", 1)["worst"]["dropouts"]["value"] == 0


def test_a_printed_schedule_replays_one_host_of_a_fleet(tmp_path):
    base = written(tmp_path, "seconds = 20\nguests = 3\n")
    fleet = run_virtual(base, tmp_path, "--random-faults", "--hosts", 3, "--seed", 5)
    seed = fleet["worst_host_seed"]
    printed = sim(base, "--random-faults", "--print-scenario", "--seed", seed).stdout
    assert run_virtual(written(tmp_path, printed), tmp_path, "--seed", seed)["guests"] == fleet["guests"]


def test_a_run_too_large_for_memory_is_refused_at_once(tmp_path):
    result = sim(written(tmp_path, "seconds = 86400\nguests = 1024\n"), "--virtual", "--out", tmp_path)
    assert result.returncode == 2
    assert "the limit is" in result.stderr


@pytest.mark.parametrize("counter", ["frozen", "running"])
def test_recovers_from_a_pause_of_15_hours(tmp_path, counter):
    pause = f"[[event]]\nkind = 'pause'\ncounter = '{counter}'\nat = 10\nuntil = 54010\n"
    report = run_virtual(written(tmp_path, f"seconds = 54020\nguests = 2\n{pause}"), tmp_path, "--seed", 1)
    assert [recovery["after"] for recovery in report["guests"][0]["recoveries"]] == ["boot", "pause"]


def test_a_path_of_lucky_exchanges_is_synced_within_3_s(tmp_path):
    scenario = written(tmp_path, "seconds = 25\nguests = 4\n")
    assert not run_virtual(scenario, tmp_path, "--random-paths", "--seed", 1260881366)["breaches"]


def breaches_on_that_path(tmp_path, transport):
    scenario = written(tmp_path, "seconds = 25\nguests = 4\n")
    drawn = sim(scenario, "--virtual", "--random-paths", "--seed", 1260881366, "--print-scenario").stdout
    drawn = drawn.replace('transport = "both"', f'transport = "{transport}"')
    sim(written(tmp_path, drawn), "--virtual", "--seed", 1, "--hosts", 16, "--out", tmp_path)
    return json.loads((tmp_path / "report.json").read_text())["breaches"]


def test_with_a_lane_that_path_is_synced_within_3_s_on_many_hosts(tmp_path):
    assert not breaches_on_that_path(tmp_path, "both")


def test_that_path_is_synced_within_3_s_whatever_its_luck(tmp_path):
    assert not breaches_on_that_path(tmp_path, "ring")


@known_bug("slow-path-and-absent-daemon-enter-late")
def test_a_slow_path_is_synced_within_3_s_though_the_daemon_is_often_away(tmp_path):
    """One host in a hundred shows the bug by chance, so a few hosts could pass or fail for any change."""
    text = """seconds = 12
guests = 4
event = [{kind = "delay", where = "hidden", direction = "to_host", ns = 700, jitter_ns = 37},
         {kind = "delay", where = "hidden", direction = "to_guest", ns = 500, jitter_ns = 11},
         {kind = "gaps", process = "host", ms = [10, 300], share = 0.3},
         {kind = "pause", counter = "frozen", at = 5, until = 5.5}]"""
    sim(written(tmp_path, text), "--virtual", "--seed", 1, "--hosts", 500, "--out", tmp_path)
    promises = json.loads((tmp_path / "report.json").read_text())["promises"]
    assert {name for name, promise in promises.items() if promise["breaches"]} <= {"recovery_3s"}
    recovery = promises["recovery_3s"]
    assert recovery["checked"] == 500 * 4 * 2
    assert recovery["breaches"] <= 2 * recovery["checked"] / 300  # As the README says.
    with the_bug():
        assert recovery["held"]


def test_a_change_of_rate_in_a_pause_causes_no_overshoot(tmp_path):
    text = """seconds = 6
guests = 24
event = [{kind = "pause", counter = "frozen", step_ppm = 26, at = 3, until = 4},
         {kind = "gaps", process = "guest", ms = [10, 300], share = 0.5, at = 2}]"""
    report = run_virtual(written(tmp_path, text), tmp_path, "--hosts", 4, "--seed", 1)
    assert report["worst"]["overshoot_ns"]["value"] <= 250


@pytest.mark.parametrize("step_ppm", [-300, -60, 60, 300])
def test_a_move_to_another_crystal_and_a_host_with_long_gaps_causes_no_overshoot(tmp_path, step_ppm):
    """A first round proves only the offset, and the second may be a third of a second away."""
    text = f"""seconds = 4
guests = 8
event = [{{kind = "pause", counter = "frozen", step_ppm = {step_ppm}, at = 2, until = 2.2}},
         {{kind = "gaps", process = "agent", ms = [5, 400], share = 0.7, at = 1.5, until = 3.5}}]"""
    report = run_virtual(written(tmp_path, text), tmp_path, "--hosts", 20, "--seed", 1)
    assert report["worst"]["overshoot_ns"]["value"] <= 250


def test_a_late_model_after_a_pause_with_a_lead_causes_no_overshoot(tmp_path):
    """Each second pause meets a young proof, so the clock stands ahead. The truth passes it in a stall."""
    text = """seconds = 30
guests = 8
group = [{oscillator = "shared", sync_hz = "auto"}]
event = [{kind = "stall", scope = "agent", share = 0.6, ms = [0.01, 3]},
         {kind = "gaps", process = "agent", share = 0.3, ms = [2, 100]},
         {kind = "pause", counter = "frozen", at = 3, until = 27, every = 1.64, lasts = 0.3},
         {kind = "pause", counter = "frozen", at = 3.34, until = 27, every = 1.64, lasts = 0.3}]"""
    report = run_virtual(written(tmp_path, text), tmp_path, "--hosts", 100, "--seed", 1)
    assert report["worst"]["overshoot_ns"]["value"] <= 250


def assert_no_host_has_a_breach(text, folder, seed=1):
    sim(written(folder, text), "--virtual", "--seed", seed, "--hosts", 200, "--out", folder)
    assert json.loads((folder / "report.json").read_text())["breaches"] == []


def young_and_stalled(share, longest_ms):
    return f"""seconds = 2
guests = 8
event = [{{kind = "stall", scope = "agent", share = {share}, ms = [0.05, {longest_ms}]}},
         {{kind = "pause", counter = "frozen", at = 0.1, until = 1.1}}]"""


@pytest.mark.parametrize(("share", "longest_ms"), [(0.9, 12), (0.3, 100)])
def test_a_young_clock_whose_exchanges_stall_does_not_overshoot(tmp_path, share, longest_ms):
    scenario = written(tmp_path, young_and_stalled(share, longest_ms))
    report = run_virtual(scenario, tmp_path, "--seed", 1, "--hosts", 200)
    assert report["worst"]["overshoot_ns"]["value"] <= 250


def test_a_late_model_does_not_pull_a_young_clock_back_through_the_truth(tmp_path):
    assert_no_host_has_a_breach(young_and_stalled(0.3, 100), tmp_path, seed=6900)


def test_a_clock_that_has_just_left_its_edge_does_not_overshoot_in_a_stall(tmp_path):
    scenario = written(tmp_path, young_and_stalled(0.3, 100))
    report = run_virtual(scenario, tmp_path, "--seed", 11500, "--hosts", 200)
    assert report["breaches"] == [] and not report["failures"]
    assert report["worst"]["overshoot_ns"]["value"] <= 250


@known_bug("clock-drifts-through-a-wide-proof")
def test_a_young_clock_does_not_drift_through_the_truth_in_long_stalls(tmp_path):
    text = """seconds = 2
guests = 8
event = [{kind = "stall", scope = "agent", share = 0.9, ms = [0.05, 100]},
         {kind = "pause", counter = "frozen", at = 0.1, until = 0.4}]"""
    sim(written(tmp_path, text), "--virtual", "--seed", 1, "--hosts", 200, "--out", tmp_path)
    report = json.loads((tmp_path / "report.json").read_text())
    assert {breach["promise"] for breach in report["breaches"]} <= {"no_overshoot"} and not report["failures"]
    assert sum(not host["held"] for host in report["each_host"]) <= 1
    assert report["worst"]["overshoot_ns"]["value"] <= 32_000  # As docs/known-issues.md says.
    with the_bug():
        assert report["promises"]["no_overshoot"]["held"]


def test_a_short_pause_under_a_wide_bound_leaves_no_more_lead_than_allowed(tmp_path):
    text = """seconds = 0.25
guests = 8
event = [{kind = "stall", scope = "agent", share = 0.3, ms = [0.05, 100]},
         {kind = "pause", counter = "frozen", at = 0.1, until = 0.12}]"""
    assert_no_host_has_a_breach(text, tmp_path)


CROWDED = """seconds = 8
guests = 8
group = [{oscillator = "shared", sync_hz = "auto"}]
event = [
  {kind = "gaps", process = "agent", share = 0.6},
  {kind = "gaps", process = "host", share = 0.3, ms = [2, 30]},
  {kind = "stall", scope = "agent", share = 0.3, ms = [1, 12]},
  {kind = "stall", scope = "host", share = 0.3, ms = [1, 12]},
  {kind = "pause", counter = "frozen", at = 5, until = 5.5},
]"""


def promises_of_crowded_hosts(folder):
    sim(written(folder, CROWDED), "--virtual", "--hosts", 200, "--seed", 1, "--out", folder)
    report = json.loads((folder / "report.json").read_text())
    promises = report["promises"]
    assert {name for name, judged in promises.items() if not judged["held"]} <= {"recovery_3s"}
    assert promises["synced_within_1us"]["checked"] and report["failures"] == []
    return promises


def report_of_a_crushed_host(folder, seed):
    text = CROWDED.replace('oscillator = "shared", sync_hz = "auto"', 'oscillator = "own"')
    sim(written(folder, text), "--virtual", "--seed", seed, "--out", folder)
    return json.loads((folder / "report.json").read_text())


@pytest.mark.parametrize("seed", [601298, 601755])
def test_synced_lasts_as_promised_on_a_crushed_host_with_own_oscillators(tmp_path, seed):
    """On each host, a model is published just too late to take over before the last one ends."""
    report = report_of_a_crushed_host(tmp_path, seed)
    broken = {name for name, judged in report["promises"].items() if not judged["held"]}
    assert broken <= {"recovery_3s"} and not report["failures"]


def assert_no_overshoot_on_a_crushed_host(folder, seed):
    report = report_of_a_crushed_host(folder, seed)
    broken = {name for name, judged in report["promises"].items() if not judged["held"]}
    assert broken <= {"recovery_3s"} and not report["failures"]


@pytest.mark.parametrize("seed", [1015510, 1017275, 1020359])
def test_a_clock_that_has_just_entered_synced_does_not_overshoot_in_a_silence(tmp_path, seed):
    assert_no_overshoot_on_a_crushed_host(tmp_path, seed)


@known_bug("narrower-young-frequency-overshoots")
def test_a_clock_that_enters_on_a_narrower_young_frequency_does_not_overshoot(tmp_path):
    report = report_of_a_crushed_host(tmp_path, seed=2018408)
    broken = {name for name, judged in report["promises"].items() if not judged["held"]}
    assert broken <= {"recovery_3s", "no_overshoot"} and not report["failures"]
    assert report["worst"]["overshoot_ns"]["value"] <= 400  # As the README says.
    with the_bug():
        assert "no_overshoot" not in broken


def test_a_clock_keeps_to_the_side_that_an_exchange_of_a_held_up_round_proved(tmp_path):
    assert_no_overshoot_on_a_crushed_host(tmp_path, seed=1018601)


@known_bug("stalled-crowd-enters-late")
def test_guests_that_seldom_meet_the_daemon_are_synced_within_3_s(tmp_path):
    recovery = promises_of_crowded_hosts(tmp_path)["recovery_3s"]
    assert recovery["breaches"] <= recovery["checked"] / 30  # As the README says.
    with the_bug():
        assert recovery["held"]


def test_a_frequency_from_stalled_exchanges_makes_no_overshoot(tmp_path):
    promises = promises_of_crowded_hosts(tmp_path)
    assert promises["no_overshoot"]["held"] and promises["no_overshoot"]["checked"]
    assert promises["never_backwards"]["held"] and promises["holdover_honest"]["held"]


def test_a_clock_that_was_set_from_a_long_stall_only_slews(tmp_path):
    promises = promises_of_crowded_hosts(tmp_path)
    assert promises["slews_only"]["held"]


@known_bug("lucky-guest-enters-too-soon")
def test_lucky_exchanges_let_no_guest_in_that_then_drops_out(tmp_path):
    scenario = written(tmp_path, "seconds = 25\nguests = 4\n")
    reports = [run_virtual(scenario, tmp_path, "--random-paths", "--seed", 325239250)]
    # On this path about one guest in eight has such a dropout after its boot, whatever the draws.
    scenario = written(tmp_path, """seconds = 5
guests = 8
event = [{kind = "delay", where = "hidden", direction = "to_host", ns = 750, jitter_ns = 300},
         {kind = "delay", where = "hidden", direction = "to_guest", ns = 750, jitter_ns = 300},
         {kind = "gaps", process = "host", ms = [1, 30], share = 0.3}]""")
    reports += [run_virtual(scenario, tmp_path, "--seed", seed) for seed in range(1, 13)]
    avoidable = [dropout for report in reports for guest in report["guests"]
                 for dropout in guest["dropout_list"] if dropout["avoidable"]]
    assert all(each["avoidable"] == "entered_too_soon" and each["entry_was_due"] for each in avoidable)
    with the_bug():
        assert avoidable == []


def test_guests_that_stop_hurrying_together_are_no_herd(tmp_path):
    sim(written(tmp_path, "seconds = 120\nguests = 24\n"), "--virtual", "--random-paths", "--random-faults",
        "--seed", 7039, "--out", tmp_path)
    promises = json.loads((tmp_path / "report.json").read_text())["promises"]
    assert promises["no_herd"]["held"]
