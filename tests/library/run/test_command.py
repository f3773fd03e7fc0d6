"""`cotime run` as a wrapper: what it takes, what it refuses, and how it stands in for its program."""

import json
import os
import pty
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from controller import MS, PERIODIC, STEP, Controller, under_run
from prerequisites import require, require_root
from rig import PREFIX, cotime, run, wait_for


def wrapped(plant, *program):
    return under_run(plant, "--period", "1ms", "--", *program)


@pytest.mark.parametrize("dashes", [["--"], []])
def test_arguments_input_output_and_the_exit_code_are_the_programs(press, dashes):
    words = ["", "a b", "[x,y]", "[]", "--json", "--", "-h", "now", "++", "--period=2ms", "-5", "run"]
    result = run(*under_run(press, "--period", "1ms", *dashes, "sh", "-c", 'printf "%s\\n" "$@"; cat; exit 7',
                            "sh", *words), input="typed", expect=7)
    assert result.stdout.split("\n") == [*words, "typed"]
    assert "no thread has locked" in result.stderr


def test_a_period_may_be_typed_in_many_ways(press):
    for period in ("1ms", "1 ms", "1000us", "1000µs", "0.001s", ".001s", "1e6ns", "1kHz", "1000 Hz"):
        run(*under_run(press, "--period", period, "--phase", "999999ns", "true"))
        run(*under_run(press, "--period", period, "--phase", "1000000ns", "true"), expect=2)


@pytest.mark.parametrize("option, value", [
    *(("--period", value) for value in ("1", "", "ms", "0", "-1ms", "nans", "0Hz", "3kHz", "1m", "1e30s")),
    ("--on-untrusted", "TERMINATE"), ("--on-untrusted", "0"), ("--on-untrusted", ""), ("--phase", "-1us"),
    ("--timescale", "gps")])
def test_a_bad_value_is_refused_by_its_option(option, value):
    options = {"--period": "1ms", option: value}
    assert option in cotime("run", *sum(options.items(), ()), "--", "true", expect=2).stderr


def test_nothing_is_started_without_a_period_a_program_or_a_clock(plant):
    assert "usage" in cotime("run", "true", expect=2).stderr
    assert "usage" in cotime("run", "--period", "1ms", expect=2).stderr
    assert "no such program" in run(*wrapped(plant, "no-such-controller"), expect=2).stderr
    result = run(*wrapped(plant, "echo", "started"), expect=3)
    assert result.stdout == "" and "is cotime-guest running?" in result.stderr


def test_a_library_that_is_preloaded_already_stays_first(press):
    result = run(*wrapped(press, "printenv", "LD_PRELOAD"), env=os.environ | {"LD_PRELOAD": "libm.so.6"})
    assert [os.path.basename(path) for path in result.stdout.strip().split(":")] == [
        "libm.so.6", "libcotime-run.so"]


def test_a_low_limit_on_descriptors_is_no_obstacle(press):
    result = run("sh", "-c", 'ulimit -n 64 && exec "$@"', "sh", *wrapped(press, "echo", "started"))
    assert result.stdout == "started\n" and "runs off the schedule" not in result.stderr


def test_a_static_program_is_refused_and_behind_a_wrapper_reported_while_it_runs(press, tmp_path):
    static, script = tmp_path / "static", tmp_path / "script"
    run("cc", "-static", "-xc", "-", "-o", static, input="int pause(void); int main() { pause(); }")
    script.write_text(f"#! {static} -x\n")
    script.chmod(0o755)
    for program in (static, script):
        assert "linked statically" in run(*wrapped(press, program), expect=2, timeout=60).stderr
    process = press.start(*wrapped(press, "env", static), stderr=subprocess.PIPE, text=True)
    assert "no thread has locked" in process.stderr.readline()
    assert process.poll() is None


def test_a_program_that_uses_musl_is_refused(plant, tmp_path):
    run("cc", "-Wl,--dynamic-linker=/lib/ld-musl-x86_64.so.1", "-xc", "-", "-o", tmp_path / "alpine",
        input="int main() {}")
    refusal = run(*wrapped(plant, tmp_path / "alpine"), expect=2).stderr
    assert "other than glibc" in refusal and "ld-musl" in refusal


def test_glibcs_loader_is_known_by_its_content_and_not_by_its_name(press, tmp_path):
    def program_with(name, loader):
        shutil.copy(loader, tmp_path / name)
        run("cc", f"-Wl,--dynamic-linker={tmp_path / name}", "-xc", "-", "-o", tmp_path / "program",
            input="int main() { return 7; }")
        return wrapped(press, tmp_path / "program")

    run(*program_with("ld.so", "/lib64/ld-linux-x86-64.so.2"), expect=7)
    run("cc", "-shared", "-nostdlib", "-xc", "-", "-o", tmp_path / "stub", input="void _start(void) {}")
    refusal = run(*program_with("ld-linux-x86-64.so.2", tmp_path / "stub"), expect=2).stderr
    assert "other than glibc" in refusal


def test_a_program_whose_loader_is_a_folder_is_refused(plant, tmp_path):
    run("cc", f"-Wl,--dynamic-linker={tmp_path}", "-xc", "-", "-o", tmp_path / "odd", input="int main() {}")
    assert "lacks its loader" in run(*wrapped(plant, tmp_path / "odd"), expect=2).stderr


def test_a_program_that_brings_an_old_glibc_is_refused(plant, tmp_path):
    """Its C library has only the symbol version of glibc's first release for x86-64."""
    (tmp_path / "versions").write_text("GLIBC_2.2.5 { global: pause; };")
    run("cc", "-shared", "-nostdlib", "-Wl,-soname=libc.so.6,--version-script=versions", "-xc", "-",
        "-o", "libc.so.6", input="void pause(void) {}", cwd=tmp_path)
    run("cc", "-nostdlib", f"-Wl,-rpath={tmp_path}", "-xc", "-", "-xnone", "libc.so.6", "-o", "old",
        input="void pause(void); void _start(void) { pause(); }", cwd=tmp_path)
    refusal = run(*wrapped(plant, tmp_path / "old"), expect=2).stderr
    assert "glibc that is too old" in refusal and "GLIBC_2." in refusal


def test_a_go_program_is_refused_even_if_it_is_linked_dynamically(plant, tmp_path):
    require(shutil.which("go"), "Go")
    (tmp_path / "main.go").write_text("package main\nfunc main() {}\n")
    run("go", "build", "-buildmode=pie", "main.go", cwd=tmp_path,
        env=os.environ | {"GOCACHE": str(tmp_path / "cache")})
    assert "written in Go" in run(*wrapped(plant, tmp_path / "main"), expect=2).stderr


def test_a_setuid_program_is_refused_unless_its_owner_starts_it(press, tmp_path):
    require_root()
    program = shutil.copy("/bin/true", tmp_path)
    os.chmod(program, 0o4700)
    run(*wrapped(press, program))
    os.chown(program, 65534, -1)
    os.chmod(program, 0o4700)
    assert "setuid" in run(*wrapped(press, program), expect=2).stderr


LISTENER = """
import signal
wanted = {signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGRTMIN, signal.SIGSEGV, signal.SIGSYS}
signal.pthread_sigmask(signal.SIG_BLOCK, wanted)
print("ready", flush=True)
while True:
    print(int(signal.sigwait(wanted)), flush=True)
"""


def start_listener(plant, *before, **options):
    process = plant.start(*before, *wrapped(plant, sys.executable, "-c", LISTENER), stdout=subprocess.PIPE,
                          text=True, **options)
    assert process.stdout.readline() == "ready\n"
    return process


@pytest.mark.parametrize("last", [signal.SIGTERM, signal.SIGKILL])
def test_signals_reach_the_program_and_its_death_is_the_commands(press, last):
    process = start_listener(press)
    for number in (signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGRTMIN, signal.SIGSEGV,
                   signal.SIGSYS):
        process.send_signal(number)
        assert int(process.stdout.readline()) == number
    process.send_signal(last)
    assert process.communicate(timeout=60)[0] == "" and process.returncode == -last


@pytest.mark.parametrize("stop", [signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU])
def test_a_signal_to_stop_stops_the_program_and_then_the_command(press, stop):
    """In a group of this session, since one that is orphaned ignores these signals."""
    with subprocess.Popen(wrapped(press, "sh", "-c", "echo $$; exec cat"), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, preexec_fn=os.setpgrp) as process:
        status = Path(f"/proc/{int(process.stdout.readline())}/status")
        process.send_signal(stop)
        stopped_by = os.WSTOPSIG(os.waitpid(process.pid, os.WUNTRACED)[1])
        state = status.read_text()
        process.send_signal(signal.SIGCONT)
        assert stopped_by == stop and "State:\tT" in state
        assert process.communicate(b"typed", timeout=60)[0] == b"typed"


def test_a_signal_to_stop_that_the_program_ignored_does_not_stop_the_command_later(press):
    with subprocess.Popen(wrapped(press, "sh", "-c", "trap '' TSTP; echo $$; exec cat"),
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, preexec_fn=os.setpgrp) as process:
        program = int(process.stdout.readline())
        process.send_signal(signal.SIGTSTP)
        time.sleep(5)
        os.kill(program, signal.SIGSTOP)
        time.sleep(0.3)
        state = Path(f"/proc/{process.pid}/status").read_text()
        os.killpg(process.pid, signal.SIGCONT)
    assert "State:\tT" not in state


def test_ctrl_c_reaches_the_program_once(press):
    keyboard, terminal = pty.openpty()
    process = start_listener(press, "setsid", "--ctty", stdin=terminal)
    process.send_signal(signal.SIGSTOP)  # So that a second one could not merge with the first.
    os.waitpid(process.pid, os.WUNTRACED)
    os.write(keyboard, b"\x03")
    assert int(process.stdout.readline()) == signal.SIGINT
    process.send_signal(signal.SIGCONT)
    process.send_signal(signal.SIGRTMIN)
    assert int(process.stdout.readline()) == signal.SIGRTMIN
    os.close(keyboard)
    assert int(process.stdout.readline()) == signal.SIGHUP
    os.close(terminal)


def test_the_program_inherits_the_signals_that_are_ignored_or_blocked(press):
    start = ["env", "--ignore-signal=CHLD,HUP", "--block-signal=USR2"]
    show = ["grep", "-E", "^Sig(Ign|Blk)", "/proc/self/status"]
    assert run(*start, *wrapped(press, *show), timeout=60).stdout == run(*start, *show).stdout


def report_with_exit_code(code, pid, *options):
    def look():
        done = subprocess.run([PREFIX / "bin/cotime", "run", "--report", str(pid), *options],
                              capture_output=True, text=True)
        return done.returncode == code and done.stdout

    return wait_for(look, 20, f"report with exit code {code}")


# One thread loops for good. Another loops until a line comes, and then ends or hangs.
TWO_LOOPS = """
import ctypes, os, sys, threading, time
stop, PERIOD = threading.Event(), 10**7
def loop(stops):
    deadline = time.monotonic_ns()
    while not (stops and stop.is_set()):
        deadline += PERIOD
        ctypes.CDLL(None).clock_nanosleep(1, 1, (ctypes.c_long * 2)(*divmod(deadline, 10**9)), None)
    if sys.argv[1] == "hangs":
        threading.Event().wait()
for stops in (False, True):
    threading.Thread(target=loop, args=[stops]).start()
input()
stop.set()
sys.stdin.read()
os._exit(0)
"""


OWN_PIDS = ["unshare", "--user", "--map-root-user", "--pid", "--kill-child"]


@pytest.mark.parametrize("box", [[], OWN_PIDS])
@pytest.mark.parametrize("fate", ["hangs", "ends"])
def test_the_report_counts_the_ticks_of_a_loop_that_makes_no_more_calls_unless_it_has_ended(press, fate, box):
    process = press.start(*wrapped(press, *box, sys.executable, "-c", TWO_LOOPS, fate), stdin=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True)

    def loops(code):
        return json.loads(report_with_exit_code(code, process.pid, "--json"))["loops"]

    wait_for(lambda: len(loops(0)) == 2, 20, "two loops on the schedule")
    print(file=process.stdin, flush=True)
    if fate == "hangs":
        wait_for(lambda: any(loop["late"] >= loop["overdue"] > 50 for loop in loops(1)), 20, "late ticks")
    else:
        wait_for(lambda: any(loop["ended"] for loop in loops(0)), 20, "a loop that has ended")
    log = process.communicate()[1]
    assert process.returncode == 0 and (fate == "ends" or "LEFT the schedule" in log)


def test_a_loop_ends_when_its_process_executes_another_program(press):
    loop_then_execute = [sys.executable, "-c", STEP + "import os, sys; os.execv(sys.argv[1], sys.argv[1:])"]
    controller = Controller(press, ["--period", "1s"], [f"sleep:{MS}"], wrapper=loop_then_execute)

    def ended():
        report = json.loads(report_with_exit_code(0, controller.process.pid, "--json"))
        return [loop["ended"] for loop in report["loops"]]

    wait_for(lambda: ended() == [True, False], 20, "end of the first loop")
    controller.finish()


def test_a_report_can_be_had_while_the_program_runs(press):
    controller = Controller(press, ["--period", "1ms"], [f"sleep:{MS}"])
    controller.next_ticks(50)
    [loop] = json.loads(report_with_exit_code(0, controller.process.pid, "--json"))["loops"]
    assert loop["name"] == PERIODIC.name and loop["on_time"] + loop["late"] + loop["untrusted"] >= 48
    assert "ticks on time" in report_with_exit_code(0, controller.process.pid)
    controller.finish()
    assert "not a `cotime run`" in cotime("run", "--report", os.getpid(), expect=2).stderr
