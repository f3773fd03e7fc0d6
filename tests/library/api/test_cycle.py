"""cotime.Cycle, on a real agent's clock."""

import contextlib
import gc
import signal
import sys
import threading
import time
from itertools import pairwise
from pathlib import Path

import pytest
from cotime import UNBOUNDED, Outcome
from rig import wait_for

MS = 1_000_000
PPOLL = "271 "


def test_two_threads_share_the_ticks_and_may_end_with_one_in_hand(clock):
    ticks = []

    def follow(wait):
        while len(ticks) < 200:
            ticks.append(wait())

    with clock.cycle(period_ns=MS, phase_ns=300, tolerance_ns=50_000, max_error_ns=MS) as cycle:
        threads = [threading.Thread(target=follow, args=[wait]) for wait in (cycle.wait, cycle.back_up)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert ticks[0].deadline_ns % MS == 300
    for tick, later in pairwise(ticks):
        assert later.deadline_ns - tick.deadline_ns == (later.missed + 1) * MS
    for outcome, deadline_ns, _, reading in ticks:
        assert reading.time_ns >= deadline_ns
        assert outcome is (Outcome.ON_TIME if reading.time_ns - deadline_ns <= 50_000 else Outcome.LATE)


def test_a_cycle_of_a_rate_ticks_where_the_formula_says(clock):
    numbers = {k * 10**9 // 4800 + 300: k for k in range(4800)}
    with clock.cycle_hz(hz=4800, phase_ns=300, tolerance_ns=50_000, max_error_ns=MS) as cycle:
        ticks = [cycle.wait() for _ in range(100)]
    counts = [tick.deadline_ns // 10**9 * 4800 + numbers[tick.deadline_ns % 10**9] for tick in ticks]
    assert [later - count - 1 for count, later in pairwise(counts)] == [tick.missed for tick in ticks[1:]]
    with pytest.raises(OSError):
        clock.cycle_hz(0, 0, 0, 0)


def test_a_disruption_between_two_waits_is_reported(clock, mark):
    cycle = clock.cycle(MS, 0, MS, MS)
    assert cycle.wait().outcome is not Outcome.UNTRUSTED
    mark()
    deadline = time.monotonic() + 10
    while clock.now().error_ns > 1000:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert cycle.wait().outcome is Outcome.UNTRUSTED
    assert cycle.wait().outcome is not Outcome.UNTRUSTED


def test_a_tick_is_late_if_the_interpreter_was_busy(clock):
    stop = threading.Event()
    busy = threading.Thread(target=lambda: all(not stop.is_set() for _ in iter(int, 1)))
    cycle = clock.cycle(10 * MS, 0, int(sys.getswitchinterval() * 1e9 / 2), UNBOUNDED)
    busy.start()
    outcomes = [cycle.wait().outcome for _ in range(10)]
    stop.set()
    busy.join()
    assert Outcome.LATE in outcomes


@pytest.mark.parametrize("kind", ["cycle", "wait_until"])
def test_no_garbage_collection_comes_between_the_verdict_and_the_caller(clock, kind):
    def note(phase, _):
        began[0] = clock.now().time_ns

    def wait():
        return cycle.wait() if kind == "cycle" else clock.wait_until(0, 0, UNBOUNDED)

    began, kept, thresholds = [0], [], gc.get_threshold()
    cycle = clock.cycle(MS // 10, 0, MS, UNBOUNDED)
    gc.callbacks.append(note)
    gc.set_threshold(1)
    try:
        for _ in range(200):
            kept.append(wait())
            assert began[0] <= kept[-1].reading.time_ns
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(note)
    assert began[0] > kept[0].reading.time_ns


@pytest.mark.parametrize("way", ["done", "close", "wait"])
def test_a_tick_can_be_given_back_after_another_thread_has_closed_the_cycle(clock, way):
    cycle = clock.cycle(MS, 0, MS, UNBOUNDED)
    cycle.wait()
    backup = threading.Thread(target=cycle.back_up, daemon=True)
    backup.start()
    wait_for(lambda: Path(f"/proc/self/task/{backup.native_id}/syscall").read_text().startswith(PPOLL), 10,
             "waiting backup")
    closer = threading.Thread(target=cycle.close)
    closer.start()
    closer.join()
    with contextlib.suppress(ValueError):
        getattr(cycle, way)()
    backup.join(10)
    assert not backup.is_alive()


def test_a_signal_ends_the_wait(clock):
    usual = signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    tick = clock.cycle(10**16, clock.now().time_ns % 10**16 - 1, 0, UNBOUNDED).wait()
    signal.signal(signal.SIGALRM, usual)
    assert tick[:3] == (Outcome.INTERRUPTED, 0, 0)


def test_bad_input_and_a_closed_cycle_are_named(clock):
    with pytest.raises(OSError, match="invalid argument"):
        clock.cycle(MS, MS, 0, 0)
    cycle = clock.cycle(MS, 0, 0, UNBOUNDED)
    clock.close()
    assert cycle.wait().outcome is not Outcome.UNTRUSTED
    cycle.close()
    cycle.done()
    with pytest.raises(ValueError, match="closed"):
        cycle.wait()
