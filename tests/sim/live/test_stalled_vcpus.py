"""A second thread on another vCPU keeps two guests firing together."""

import os

import pytest
from lab import SCENARIOS, Lab
from stolen_time import unless_time_was_stolen


def test_two_threads_are_apart_at_most_a_tenth_as_often_as_one(tmp_path):
    with Lab(tmp_path, cores_for_a_run=len(os.sched_getaffinity(0))) as lab:
        run = lab.start("out", SCENARIOS / "stalled-vcpus.toml").result()
    run.assert_held()
    one, two = (run.report["firings_apart"][key] for key in ("one_thread", "two_threads"))
    assert min(one["ticks"], two["ticks"]) >= 100_000, run.output
    assert one["share"] > 0.015, run.output  # Each of the two vCPUs is away for 1% of the time.
    if not run.report["host"]["real_time"] and run.report["host"]["cores"] < 8:
        pytest.skip("the ratio needs real-time priority, or a core for each thread")
    # The span is the whole run. But a stolen millisecond can part the guests on one tick at most.
    excess = two["apart"] - two["ticks"] * one["share"] / 10
    with unless_time_was_stolen(run.stolen_s(0, run.report["seconds"]), excess / 1000):
        assert excess <= 0, run.output
