import signal
import threading
import time

import cotime
import pytest


def reference():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def test_readings_and_stamps_bound_the_reference(clock):
    moments = [(reference(), clock.now(), clock.stamp(), reference()) for _ in range(2000)]
    converted = clock.convert([stamp for _, _, stamp, _ in moments])
    for (before, direct, _, after), later in zip(moments, converted, strict=True):
        for reading in direct, later:
            assert before - reading.error_ns <= reading.time_ns <= after + reading.error_ns
    assert any(reading.status is cotime.Status.SYNCED for reading in converted)
    assert clock.convert([]) == []


@pytest.mark.parametrize("method, system", [("to_utc", time.CLOCK_REALTIME), ("to_tai", time.CLOCK_TAI)])
def test_translations_bound_the_hosts_clocks(clock, method, system):
    before, reading, after = time.clock_gettime_ns(system), clock.now(), time.clock_gettime_ns(system)
    translated = getattr(clock, method)(reading)
    assert before - translated.error_ns <= translated.time_ns <= after + translated.error_ns
    assert translated.error_ns < 1_000_000


def test_a_wait_is_never_early(clock):
    deadline = clock.now().time_ns + 5_000_000
    outcome, woke = clock.wait_until(deadline, 10**10, cotime.UNBOUNDED)
    assert outcome is cotime.Outcome.ON_TIME
    assert woke.time_ns >= deadline


def test_a_signal_ends_a_wait(clock):
    usual = signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    outcome, _ = clock.wait_until(clock.now().time_ns + 10**10, 0, cotime.UNBOUNDED)
    signal.signal(signal.SIGALRM, usual)
    assert outcome is cotime.Outcome.INTERRUPTED


def test_a_wait_outlasts_close_and_ends_on_a_marker(clock, mark):
    wakes = []
    waiter = threading.Thread(target=lambda: wakes.append(clock.wait_until(2**62, 0, cotime.UNBOUNDED)))
    waiter.start()
    time.sleep(0.2)
    clock.close()
    mark()
    waiter.join()
    assert wakes[0].outcome is cotime.Outcome.UNTRUSTED
    with pytest.raises(ValueError, match="closed"):
        clock.now()


def test_bad_input_is_named(clock, tmp_path):
    with pytest.raises(FileNotFoundError, match="cotime-guest"):
        cotime.Clock(tmp_path / "missing")
    with pytest.raises(OverflowError):
        clock.wait_until(2**64, 0, 0)
    with pytest.raises(TypeError):
        clock.wait_until(1.5, 0, 0)
    with pytest.raises(OSError, match="epoch"):
        clock.to_utc(clock.now()._replace(epoch=clock.now().epoch ^ 1))
