"""Faults drawn from fresh seeds, lost files among them, break no promise in a live run."""

import secrets
import subprocess

import pytest
from lab import DISORDER_AFTER_LOSS, PREFIX, SLOW_AFTER_LEAP, Lab

HOST = """
seconds = 30
guests = 6

[[group]]
reads_per_s = 20000

[[group]]
guests = "3-5"
oscillator = "shared"
sync_hz = "auto"
"""
DRAWS = range(8)


@pytest.fixture(scope="module")
def drawn_runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("random")
    runs = []
    with Lab(folder, cores_for_a_run=2) as lab:
        for draw in DRAWS:
            scenario = folder / f"{draw}.toml"
            scenario.write_text(f"seed = {secrets.randbits(32)}{HOST}")
            command = [PREFIX / "bin/cotime", "sim", scenario, "--random-faults", "--print-scenario"]
            scenario.write_bytes(subprocess.check_output(command))
            runs.append(lab.start(str(draw), scenario))
        yield runs


@pytest.mark.parametrize("draw", DRAWS)
def test_every_promise_holds(drawn_runs, draw):
    run = drawn_runs[draw].result()
    # A draw may lose files while no agent runs, or in a pause with a leap.
    run.assert_nothing_failed(known_bugs=[DISORDER_AFTER_LOSS, SLOW_AFTER_LEAP])
    assert run.report["host"]["start_ns"] > 0  # Stolen time is placed by it.
    # A drawn fault may come to nothing, as a rare stall in a short span does, so not each is asked for.
    assert run.report["promises"]["synced_within_1us"]["checked"] > 0, run.output
    assert any(fault["landed"] for fault in run.report["faults"]), run.output


def test_files_were_among_the_faults(drawn_runs):
    assert any(fault["landed"] for run in drawn_runs for fault in run.result().faults("file"))


def test_two_pauses_with_lost_files_leave_no_more_lead_than_the_handover_took(tmp_path):
    """A cut page may also leave a handle below another, in a private epoch."""
    (tmp_path / "in.toml").write_text("""seconds = 8
guests = 2
group = [{reads_per_s = 20000}]
event = [{kind = "pause", counter = "frozen", at = 3.5754, until = 3.9685},
         {kind = "kill", process = "host", at = 3.8086, until = 4.626},
         {kind = "file", file = "region", fault = "remounted", at = 3.8681, until = 3.8781},
         {kind = "pause", counter = "frozen", at = 4.1909, until = 4.3782},
         {kind = "file", file = "page", fault = "truncated", at = 4.2448, until = 4.2548}]""")
    with Lab(tmp_path, cores_for_a_run=2) as lab:
        run = lab.start("out", tmp_path / "in.toml").result()
    run.assert_held(known_bugs=[DISORDER_AFTER_LOSS])


def test_a_later_loss_of_a_file_strands_no_reader_at_a_rogues_reboot(tmp_path):
    """The reboots are spread over a tick of the daemon's, which ends the pages that they have made."""
    rogues = "".join(f'{{kind = "rogue", does = "scribble", guests = "{guest}", at = {1 + guest / 24:.3f}, '
                     f"until = {1.1 + guest / 24:.3f}}},\n" for guest in range(6))
    (tmp_path / "in.toml").write_text(f"""seconds = 7
guests = 6
group = [{{reads_per_s = 2000}}]
event = [{rogues}{{kind = "file", file = "region", fault = "deleted", at = 6, until = 6.01}}]""")
    with Lab(tmp_path, cores_for_a_run=2) as lab:
        run = lab.start("out", tmp_path / "in.toml").result()
    run.assert_nothing_failed(known_bugs=[DISORDER_AFTER_LOSS])
