"""`cotime sim` as a user meets it: arguments, --app, and what it leaves behind."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from lab import PREFIX
from rig import of_each_thread

COTIME = PREFIX / "bin/cotime"

# It leaves its process group, as a daemon would, and notes the true time until SIGTERM.
TICKER = """
import os, signal, time
os.setsid()
start = int(os.environ["COTIME_SIM_START_NS"])
log = open(f"guest-{os.environ['COTIME_SIM_GUEST']}.txt", "a", buffering=1)
def note(word):
    print(word, (time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - start) / 1e9, file=log)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])  # A handler could run in the middle of a note.
note("start")
while signal.SIGTERM not in signal.sigpending():
    time.sleep(0.02)
    note("tick")
note("term")
"""


@pytest.fixture
def sim(tmp_path):
    started = []

    def start(scenario, *arguments):
        file = tmp_path / f"scenario-{len(started)}.toml"
        file.write_text(scenario)
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        command = [COTIME, "sim", file, *arguments]
        started.append(subprocess.Popen(command, cwd=tmp_path, start_new_session=True, **pipes))
        return started[-1]

    yield start
    for process in started:
        process.terminate()
        process.communicate()


def finished(process, code):
    out, errors = process.communicate(timeout=60)
    assert process.returncode == code, out + errors
    return out, errors


def wait_for(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def children_of(pid):
    return [int(child) for text in of_each_thread(pid, "children").values() for child in text.split()]


def tree_of(pid):
    return [pid] + [each for child in children_of(pid) for each in tree_of(child)]


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.parametrize(
    ("scenario", "arguments", "message"),
    [
        ("seconds = 60\nguest = 2\n", [], "scenario-0.toml:2"),
        ("seconds = 60\nguests = 2\n", ["--seed", "-1"], "--seed"),
        ("seconds = 60\nguests = 2\n", ["--out", "scenario-0.toml/out"], "--out"),
        ("seconds = 60\nguests = 2\n", ["--hosts", "2"], "--virtual"),
        ("seconds = 60\nguests = 2\n", ["--app", "./missing"], "--app"),
    ],
)
def test_bad_input_is_refused_at_once(sim, scenario, arguments, message):
    began = time.monotonic()
    assert message in finished(sim(scenario, *arguments), 2)[1]
    assert time.monotonic() - began < 30


def test_json_is_the_report_and_nothing_else(sim, tmp_path):
    process = sim("seconds = 1\nguests = 2\n", "--json", "--seed", "7", "--app", "echo hello")
    out, errors = finished(process, 0)
    assert json.loads(out) == json.loads((tmp_path / "cotime-sim-out/report.json").read_text())
    assert json.loads(out)["seed"] == 7
    assert errors.count("hello") == 2


def test_an_app_reads_its_own_guests_clock(sim):
    out, _ = finished(sim("seconds = 2\nguests = 1\n", "--app", f"sleep 1; '{COTIME}' now"), 0)
    assert "SYNCED" in out.splitlines()[0]


def test_an_app_that_fails_by_itself_fails_the_run_and_one_that_is_told_to_end_does_not(sim):
    failing = sim("seconds = 1\nguests = 1\n", "--app", "exit 1", "--out", "failing")
    told_to_end = sim("seconds = 1\nguests = 1\n", "--app", "sleep 100")
    assert "--app exited with code 1 in guest 0" in finished(failing, 1)[0]
    finished(told_to_end, 0)


def test_by_default_there_is_no_vmclock_no_pinning_and_an_unprivileged_reader(sim):
    process = sim("seconds = 600\nguests = 1\n")
    wait_for(lambda: "1 of 1 SYNCED" in process.stderr.readline())
    folders = [Path(f"/proc/{pid}") for pid in tree_of(process.pid)]
    readers = [folder for folder in folders if (folder / "comm").read_text() == "cotime-reader\n"]
    folders = {(folder / "comm").read_text().strip(): folder for folder in folders}
    assert "--vmclock" not in (folders["cotime-guest"] / "cmdline").read_text()
    assert "--cpu" not in (folders["cotime-host"] / "cmdline").read_text()
    # The others have the agent's user, and so are members.
    assert any("Uid:\t0\t" not in (reader / "status").read_text() for reader in readers)


def test_a_guest_that_seldom_reads_is_not_accused(sim):
    out, _ = finished(sim("seconds = 4\nguests = 1\n[[group]]\nreads_per_s = 1\n", "--json"), 0)
    assert json.loads(out)["promises"]["recovery_3s"]["checked"] == 1


def test_a_delay_strikes_every_retry_and_holds_up_no_other_guest(sim):
    scenario = "seconds = 2\nguests = 2\n"
    scenario += "event = [{kind = 'delay', guests = '0', direction = 'to_host', where = 'queue', ns = 1e9}]\n"
    delayed, other = json.loads(finished(sim(scenario, "--json"), 0)[0])["guests"]
    assert delayed["bound_ns"] is None
    assert other["bound_ns"]["count"] > 0


def test_a_frozen_guest_finishes_its_sleep_before_it_recovers(sim):
    """Each freezes at another point of its 250 ms sleep. Had that run on, all would wake at their resume."""
    scenario = "seconds = 4\nguests = 8\n[[group]]\nsync_hz = 4\n"
    for guest in range(8):
        scenario += f"[[event]]\nkind = 'pause'\ncounter = 'frozen'\nguests = '{guest}'\n"
        scenario += f"at = {2 + guest / 32}\nuntil = {2.5 + guest / 32}\n"
    report = json.loads(finished(sim(scenario, "--json"), 0)[0])
    took_ns = [guest["recovery_ns"] for guest in report["guests"]]
    assert max(took_ns) - min(took_ns) > 125e6, took_ns


def test_an_app_and_its_children_are_paused_killed_and_restarted_with_their_guest(sim, tmp_path):
    (tmp_path / "ticker.py").write_text(TICKER)
    events = [("0", 'kind = "pause"\ncounter = "frozen"'), ("1", 'kind = "kill"\nprocess = "guest"')]
    events += [("2", 'kind = "kill"\nprocess = "agent"')]
    scenario = "seconds = 4\nguests = 3\n"
    for guest, kind in events:
        scenario += f'[[event]]\n{kind}\nguests = "{guest}"\nat = 1.5\nuntil = 2.5\n'
    finished(sim(scenario, "--app", "/usr/bin/python3 ticker.py &"), 0)

    for guest, (starts, runs_on) in enumerate([(1, False), (2, False), (1, True)]):
        notes = [line.split() for line in (tmp_path / f"guest-{guest}.txt").read_text().splitlines()]
        words = [word for word, _ in notes]
        assert (words.count("start"), words.count("term"), words[-1]) == (starts, 1, "term")
        assert any(1.7 < float(second) < 2.5 for _, second in notes) == runs_on
        assert any(2.5 < float(second) < 4 for _, second in notes)


def start_with_a_paused_guest(sim, tmp_path, seconds):
    scenario = f'seconds = {seconds}\nguests = 2\n'
    scenario += '[[event]]\nkind = "pause"\nguests = "0"\ncounter = "frozen"\nat = 1\n'
    process = sim(scenario, "--app", 'trap "" TERM; echo "$COTIME_CLOCK" > clock; setsid sleep 100 & wait')
    wait_for(lambda: "pause" in process.stderr.readline())
    workspace = Path((tmp_path / "clock").read_text().strip()).parents[2]
    processes = tree_of(process.pid)
    assert workspace.exists()
    assert len(processes) >= 13
    return process, workspace, processes


@pytest.mark.parametrize("ending", ["by itself", "ctrl-c", "sigterm", "sigkill", "sigkill of the worker"])
def test_nothing_is_left_behind(sim, tmp_path, ending):
    seconds = 3 if ending == "by itself" else 600
    process, workspace, processes = start_with_a_paused_guest(sim, tmp_path, seconds)
    code = {"by itself": 0, "ctrl-c": -2, "sigterm": -15, "sigkill": -9, "sigkill of the worker": 3}[ending]
    if code < 0:
        os.killpg(process.pid, -code)
    elif code > 0:
        os.kill(children_of(process.pid)[0], signal.SIGKILL)
    assert process.wait(timeout=60) == code
    if ending == "sigkill":
        wait_for(lambda: not any(map(alive, processes)))
    assert not any(map(alive, processes))
    assert not workspace.exists()


def test_a_crashed_agent_fails_the_run(sim):
    process = sim("seconds = 3\nguests = 1\n")
    wait_for(lambda: "SYNCED" in process.stderr.readline())
    pids = {Path(f"/proc/{pid}/comm").read_text().strip(): pid for pid in tree_of(process.pid)}
    os.kill(pids["cotime-guest"], signal.SIGKILL)
    assert "the agent of guest 0 died" in finished(process, 1)[0]


def test_several_run_at_once(sim, tmp_path):
    processes = [sim("seconds = 2\nguests = 2\n", "--out", f"out-{run}") for run in range(3)]
    for run, process in enumerate(processes):
        finished(process, 0)
        report = json.loads((tmp_path / f"out-{run}/report.json").read_text())
        assert all(guest["readings"] > 0 for guest in report["guests"])


def test_an_unmarked_pause_keeps_its_length_when_the_simulator_is_held_up(sim):
    """Cut short, it would be too brief for the host's time to reveal."""
    process = sim('seconds = 3\nguests = 1\n[[event]]\nkind = "pause"\ncounter = "frozen"\nmarker = false\n'
                  "at = 1.5\nuntil = 1.55\n", "--json")
    assert any("1 of 1 SYNCED" in line for line in process.stderr)
    conductor, = children_of(process.pid)
    os.kill(conductor, signal.SIGSTOP)
    time.sleep(0.8)
    os.kill(conductor, signal.SIGCONT)
    report = json.loads(process.communicate(timeout=60)[0])
    assert report["faults"][0]["lasted_ns"]["shortest"] >= 50e6
    assert report["held"] and report["broken_assumptions"][0]["wrong_readings"] == 0


def test_a_guest_that_dies_does_not_hang_up_a_stopped_daemon(sim):
    run = sim("""seconds = 1.5
guests = 2
event = [{kind = "hang", process = "host", at = 0.5, until = 1},
         {kind = "kill", process = "guest", at = 0.7, until = 0.8}]""")
    output, _ = run.communicate()
    assert run.returncode == 0, output


def test_a_second_daemon_is_judged_before_it_could_take_a_new_folder(sim):
    run = sim("""seconds = 4
guests = 1
event = [{kind = "hang", process = "host", at = 0.9, until = 1.3},
         {kind = "second_host", at = 1, until = 1.5},
         {kind = "file", file = "region", fault = "remounted", at = 1.0001, until = 1.01}]""")
    output, _ = run.communicate()
    assert run.returncode == 0, output
