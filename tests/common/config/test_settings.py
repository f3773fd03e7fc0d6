"""The daemon's and the agent's flags and files: what is accepted, and how the rest is refused."""

import subprocess

import pytest
from rig import PREFIX, wait_for


def refusal(tmp_path, program, *flags):
    """Runs with private folders for whichever the flags leave out, and returns the message."""
    places = {"--regions": "regions", "--state": "state"}
    places |= {"--metrics": "off"} if program == "host" else {"--name": "press", "--clock": "clock"}
    places |= dict(zip(flags[::2], flags[1::2]))
    places = {flag: value for flag, value in places.items() if value is not None}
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
    ("guest", "max_unchecked_s = 3601", 'max_unchecked_s "3601" is not a number from 1 to 3600'),
    ("guest", "max_unchecked_s = 0", 'max_unchecked_s "0" is not a number from 1 to 3600'),
    ("guest", 'fault_module = "x.so"', 'unknown key "fault_module"'),
    ("host", 'mode = ""', 'mode "" is not one of poll, windows'),
    ("host", "cpu = [1, 2]", "cpu must be a single value"),
    ("host", "mode = poll", "Error while parsing"),
])
def test_a_bad_file_is_refused_with_its_line(tmp_path, program, line, cause):
    (tmp_path / "my.toml").write_text(f"# Settings\n{line}\n")
    assert f"my.toml:2: {cause}" in refusal(tmp_path, program, "--config", "my.toml")


PATHS = [("host", key) for key in ("regions", "state", "counter")]
PATHS += [("guest", key) for key in ("regions", "clock", "state", "counter", "vmclock", "chrony_socket")]


@pytest.mark.parametrize("program, key, value, cause", [
    *((*path, value, cause) for path in PATHS for value, cause in [
        ("false", "must be text in quotes"), ("5", "must be text in quotes"),
        ('"~/x"', "needs a shell"), ('"$HOME/x"', "needs a shell"), (r'"a\u0000b"', "zero byte")]),
    ("host", "identity", "true", "cannot be true or false"),
    ("host", "metrics", "false", "cannot be true or false"),
    ("host", "metrics", "9788", "neither ADDRESS:PORT"),
    ("host", "metrics", '"http://localhost:9788"', "neither ADDRESS:PORT"),
    ("host", "reference", '"RAW"', "is not raw, monotonic, tai or a PTP device"),
    ("host", "reference", '"/dev/null"', "is not a PTP clock"),
    ("host", "reference", '"tai"', "needs steering_limit_ppm"),
    ("host", "cpu", "1000", "CPU 1000 does not exist"),
    ("host", "counter", '"missing"', "No such file"),
    ("host", "regions", '"my.toml"', "is not a folder"),
    ("guest", "name", '"a b"', "must be 1 to 64 letters"),
    ("guest", "name", "false", "cannot be true or false"),
    ("guest", "clock", '"."', "is a folder"),
    ("guest", "clock", '"run/"', "is a folder"),
    ("guest", "clock", '"my.toml/clock"', "is not a folder"),
    ("guest", "counter", '"."', "Is a directory"),
    ("guest", "vmclock", '"missing"', "No such file"),
    ("guest", "chrony_socket", f'"/{"x" * 107}"', "107 bytes"),
], ids=lambda word: word[:20])
def test_a_value_that_cannot_work_is_refused_with_its_line_and_nothing_is_made(tmp_path, program, key, value,
                                                                               cause):
    (tmp_path / "my.toml").write_text(f"# Settings\n{key} = {value}\n")
    message = refusal(tmp_path, program, "--config", "my.toml", "--" + key.replace("_", "-"), None)
    assert f"my.toml:2: {key} " in message and cause in message
    assert [file.name for file in tmp_path.iterdir()] == ["my.toml"]


def test_a_name_without_regions_is_refused_with_its_line(tmp_path):
    (tmp_path / "my.toml").write_text('name = "press"\n')
    message = refusal(tmp_path, "guest", "--config", "my.toml", "--name", None, "--regions", None)
    assert "my.toml:1: name is not enough" in message


def write_files(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_text(text)


def test_drop_ins_override_the_file_in_the_order_of_their_names(plant):
    write_files(plant.folder, {
        "guest.toml": 'sync_hz = 10\npauses_are_marked = true\ntransport = "lane"',
        "guest.conf.d/20-site.conf": "sync_hz = 250\npauses_are_marked = false",
        "guest.conf.d/10-plant.toml": "sync_hz = 20\nenvelope_step_ppm = 0.25",
        "guest.conf.d/30-old.toml.dpkg-old": "sync_hz = 30",
        "guest.conf.d/.40-hidden.toml": "no_such_key = 1",
        "host.conf.d/50-other.toml": "cpu = 1"})
    plant.start_daemon()
    plant.boot("press", "--config", plant.folder / "guest.toml")
    plant.boot("lathe", "--config", plant.folder / "guest.toml", "--sync-hz", 64)
    press = plant.in_guest("press", "status")
    assert (press["period_ns"], press["pauses_vouched_by"]) == (4_000_000, "process")
    assert (press["oscillator_vouched_by"], press["paths"]["ring"]["exchanges"]) == ("declared_own", 0)
    # An agent runs at 128 Hz or more until its margin would outlast an outage.
    wait_for(lambda: plant.in_guest("lathe", "status")["period_ns"] == 15_625_000, 5, "period of 1/64 s")


@pytest.mark.parametrize("program, line", [
    ("host", "cpu = 1000"), ("host", "mode = "), ("guest", "synch_hz = 1"), ("guest", "sync_hz = 0"),
])
def test_a_bad_drop_in_is_refused_with_its_own_name_and_line(tmp_path, program, line):
    write_files(tmp_path, {"my.toml": "", "my.conf.d/a.toml": f"\n\n{line}\n", "my.conf.d/b.toml": ""})
    assert "my.conf.d/a.toml:3: " in refusal(tmp_path, program, "--config", "my.toml")


def test_the_file_may_be_absent_only_if_its_drop_in_folder_is_there(tmp_path):
    assert "my.toml: No such file" in refusal(tmp_path, "host", "--config", "my.toml")
    write_files(tmp_path, {"my.conf.d/a.toml": "cpu = 1000"})
    assert "my.conf.d/a.toml:1: cpu" in refusal(tmp_path, "host", "--config", "my.toml")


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
    wait_for(lambda: plant.in_guest("press", "status")["period_ns"] == 15_625_000, 5, "period of 1/64 s")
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
