"""The daemon's and the agent's flags and files: what is accepted, and how the rest is refused."""

import subprocess

import pytest
from rig import PREFIX


def refusal(tmp_path, program, *flags):
    """Runs with private folders for whichever the flags leave out, and returns the message."""
    places = {"--regions": "regions", "--state": "state"}
    places |= {"--metrics": "off"} if program == "host" else {"--name": "press", "--clock": "clock"}
    places |= dict(zip(flags[::2], flags[1::2]))
    command = [PREFIX / f"bin/cotime-{program}", *(word for pair in places.items() for word in pair)]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=20, check=False)
    assert result.returncode == 2, result.stderr
    return result.stderr


@pytest.mark.parametrize("program, line, cause", [
    ("guest", "synch_hz = 64", 'unknown key "synch_hz"; did you mean "sync_hz"?'),
    ("guest", "sync_hz = nan", 'sync_hz "nan" is not a number from 1 to 1024'),
    ("guest", 'transport = "BOTH"', 'transport "BOTH" is not one of ring, lane, both'),
    ("guest", 'sync_hz = "Auto"', 'sync_hz "Auto" is not a number from 1 to 1024, or auto'),
    ("guest", 'pauses_are_marked = "no"', "pauses_are_marked must be true or false, without quotes"),
    ("guest", 'oscillator = "host"', 'oscillator "host" is not one of auto, shared, own'),
    ("guest", "max_unchecked_s = 3601", 'max_unchecked_s "3601" is not a number from 0 to 3600'),
    ("guest", 'fault_module = "x.so"', 'unknown key "fault_module"'),
    ("host", 'mode = ""', 'mode "" is not one of poll, windows'),
    ("host", "cpu = [1, 2]", "cpu must be a single value"),
    ("host", "mode = poll", "Error while parsing"),
])
def test_a_bad_file_is_refused_with_its_line(tmp_path, program, line, cause):
    (tmp_path / "my.toml").write_text(f"# Settings\n{line}\n")
    assert f"my.toml:2: {cause}" in refusal(tmp_path, program, "--config", "my.toml")


@pytest.mark.parametrize("dots, cause", [(999, "limit of 4000 dots"), (62, 'unknown key "a"')])
def test_keys_that_nest_across_lines_are_refused_and_do_not_overflow_the_stack(tmp_path, dots, cause):
    key = "a." * dots + "a"
    (tmp_path / "my.toml").write_text(f"{key} = [\n" + f"{{ {key} = [\n" * 120 + "]}" * 120 + "]\n")
    assert cause in refusal(tmp_path, "host", "--config", "my.toml")


@pytest.mark.parametrize("program, flag", [
    ("host", "--config"), ("host", "--regions"), ("host", "--state"),
    ("guest", "--config"), ("guest", "--clock"), ("guest", "--state"),
])
def test_an_empty_path_is_refused(tmp_path, program, flag):
    assert f"{flag}: must not be empty" in refusal(tmp_path, program, flag, "")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("program", ["host", "guest"])
@pytest.mark.parametrize("folder", ["text", "text/regions"])
def test_a_file_in_place_of_the_regions_is_refused(tmp_path, program, folder):
    (tmp_path / "text").write_text("text\n")
    assert f"{folder} is not a folder" in refusal(tmp_path, program, "--regions", folder)


def test_a_file_as_windows_saves_it_works_and_a_flag_overrides_it(plant):
    file = plant.folder / "guest.toml"
    file.write_bytes(b"\xef\xbb\xbf# Settings\r\nsync_hz = 64.0\r\n")
    plant.start_daemon()
    plant.boot("press", "--config", file)
    plant.boot("lathe", "--config", file, "--sync-hz", 250)
    assert plant.in_guest("press", "status")["period_ns"] == 15_625_000
    assert plant.in_guest("lathe", "status")["period_ns"] == 4_000_000


@pytest.mark.parametrize("text, pauses, oscillator", [
    ("pauses_are_marked = false", "no_daemon", "no_daemon"),
    ("pauses_are_marked = true\nenvelope_step_ppm = 0.25", "operator", "declared_own"),
    ('envelope_max_ppm = 100\noscillator = "shared"', "no_daemon", "no_daemon"),
])
def test_the_file_declares_what_the_counter_is(plant, text, pauses, oscillator):
    (plant.folder / "guest.toml").write_text(text)
    plant.start_agent("press", "--config", plant.folder / "guest.toml")
    plant.wait_until("press", "UNSYNCED")
    status = plant.in_guest("press", "status")
    assert (status["pauses_vouched_by"], status["oscillator_vouched_by"]) == (pauses, oscillator)


def test_a_number_with_a_leading_zero_is_decimal(tmp_path):
    assert "CPU 999 does not exist" in refusal(tmp_path, "host", "--cpu", "0999")
    (tmp_path / "my.toml").write_text('cpu = "01000"\n')
    assert "CPU 1000 does not exist" in refusal(tmp_path, "host", "--config", "my.toml")
