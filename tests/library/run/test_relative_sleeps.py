"""Real loops that sleep for "the deadline less now", with `--relative-sleeps` and without."""

import shutil
from pathlib import Path
from statistics import median

import pytest
from controller import MS, Controller, in_phase, ticks_in_phase
from rig import cotime, run, wait_for

OPTIONS = ["--period", "2ms", "--relative-sleeps"]


def test_a_cpp_loop_fires_on_the_schedule_and_finds_itself_punctual(press):
    controller = Controller(press, [*OPTIONS, "--phase", "1.3ms"], [f"until:{2 * MS}"])
    ticks = ticks_in_phase(controller, 1, 2 * MS, 1_300_000)
    assert min(tick.lateness for tick in ticks) < 40_000
    report = controller.finish()
    assert [loop["period_ns"] for loop in report["loops"]] == [2 * MS]
    assert report["relative_period_ns"] == 0


def test_without_the_flag_the_loop_is_left_alone_and_the_report_names_the_flag(press):
    controller = Controller(press, ["--period", "1ms"], [f"until:{10 * MS}"])

    def hint():
        return cotime("run", "--report", controller.process.pid, expect=1).stdout.splitlines()

    controller.next_ticks(1, 1, 10 * MS)
    [line] = wait_for(lambda: "--relative-sleeps" in "".join(lines := hint()) and lines, 60, "hint")
    assert "10.0 ms is NOT on the schedule" in line
    report = controller.finish()
    assert (report["loops"], report["relative_period_ns"]) == ([], 10 * MS)


@pytest.mark.skipif(not shutil.which("rustc"), reason="there is no rustc")
def test_cpp_and_rust_loops_of_two_guests_fire_on_the_same_ticks(press, tmp_path):
    run("rustc", "-O", "-o", tmp_path / "periodic", Path(__file__).with_name("periodic.rs"))
    press.boot("robot")
    loops = [Controller(press, OPTIONS, [f"until:{2 * MS}"]),
             Controller(press, OPTIONS, [2 * MS], program=tmp_path / "periodic", guest="robot")]
    for loop in loops:
        ticks_in_phase(loop, 1, 2 * MS)
    first = [len(loop.ticks[1, 2 * MS]) for loop in loops]

    def common_ticks():
        cpp, rust = ({(tick.truth + MS) // (2 * MS): tick for tick in loop.ticks[1, 2 * MS][start:]}
                     for loop, start in zip(loops, first))
        pairs = [(cpp[number], rust[number]) for number in cpp.keys() & rust.keys()]
        together = [pair for pair in pairs if all(in_phase([tick], 2 * MS) for tick in pair)]
        return len(together) >= 200 and pairs

    pairs = wait_for(common_ticks, 60, "ticks on which both fired")
    skew = median(abs(cpp.truth - rust.truth) for cpp, rust in pairs)
    print(f"{len(pairs)} ticks, {skew} ns apart at the median")
    for loop in loops:
        assert [each["period_ns"] for each in loop.finish()["loops"]] == [2 * MS]
