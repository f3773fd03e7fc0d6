"""The kernel wakes whoever keeps the translations when the system clock is stepped."""

import os
import sys
from pathlib import Path

import pytest
from rig import WITH_BINDING, run
from test_restarts import Host


@pytest.mark.parametrize("by_standby", [False, True])
def test_a_step_is_seen_long_before_the_next_sample(plant, monkeypatch, by_standby):
    """Samples alone, which are 7.8 ms apart, would see an eighth of the steps within 1 ms."""
    os.mkfifo(pipe := plant.folder / "steps")
    monkeypatch.setenv("OTHER_STEPS", str(pipe))
    host = Host(plant, "raw")
    if by_standby:
        host.leave_to_a_standby()
    printed = run(sys.executable, Path(__file__).with_name("step_lags.py"), plant.folder / "upsets", pipe,
                  os.environ.get("STEPS", 100),
                  env=WITH_BINDING | {"COTIME_CLOCK": str(plant.clock("press"))})
    lags = sorted(map(int, printed.stdout.split()))
    print(f"median {lags[len(lags) // 2]} us, 99% {lags[len(lags) * 99 // 100]} us, worst {lags[-1]} us")
    assert lags[len(lags) // 2] < 1000
