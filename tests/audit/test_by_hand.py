"""The independent check with no simulator, where signals and lost files are the faults."""

import os
import sys
import time

import audit
import programs
from live_runs import AFTER_UNWATCHED_LOSS, assert_held, run


def test_signals_without_the_simulator_break_none(tmp_path):
    scenario = tmp_path / "signals.toml"
    scenario.write_text("""seconds = 9
guests = 3
event = [
  {kind = "kill", process = "host", at = 2.5, until = 2.7},
  {kind = "hang", process = "agent", guests = "0", at = 4, until = 5},
  {kind = "kill", process = "agent", guests = "1", at = 4, until = 5},
  {kind = "pause", guests = "2", mark = true, at = 4, until = 5},
  {kind = "delete", what = "page_folder", guests = "2", at = 4.5},
  {kind = "disk", side = "guest", fault = "wiped", guests = "0", at = 4.5},
]""")
    result = run(scenario, tmp_path / "run", True)
    assert_held(result)
    assert result["checked"]["holdover_honest"] and result["checked"]["calibration_used"]
    assert result["checked"]["no_herd"] == 3
    assert result["checked"]["keeps_to_cores"]


def test_a_marker_does_not_put_an_unbounded_clock_ahead(tmp_path):
    result = run(audit.HERE / "stale-host-time.toml", tmp_path / "run", True)
    assert_held(result)
    assert result["checked"]["no_leap_ahead"] and result["checked"]["disruptions_rise"]


def test_a_marker_reaches_the_readers_of_a_region_that_a_copy_replaced(tmp_path):
    result = run(audit.HERE / "copied-region.toml", tmp_path / "run", True)
    assert_held(result, AFTER_UNWATCHED_LOSS)
    assert result["checked"]["disruptions_rise"]


def test_a_thread_that_leaves_its_cores_is_caught(tmp_path):
    cores = sorted(os.sched_getaffinity(0))
    stray = f"lambda: (os.sched_setaffinity(0, {cores}), time.sleep(60))"
    command = [sys.executable, "-c", f"import os, threading, time; threading.Thread(target={stray}).start()"]
    program = programs.Program(programs.Session(), command, cores[:1], tmp_path / "log")
    programs.follow([program])
    try:
        assert any(time.sleep(0.05) or program.strays() for _ in range(200))
    finally:
        program.off = 1
        programs.follow([program])
        program.session.close()
