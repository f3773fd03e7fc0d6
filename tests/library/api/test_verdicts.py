"""Nothing that a Python wait sets off, or puts off, runs between its verdict and the caller's action."""

import _thread
import gc
import signal
import sys
import threading

import pytest
from cotime import UNBOUNDED, Outcome

MS = 1_000_000
both_waits = pytest.mark.parametrize("kind", ["wait_until", "cycle"])


def wait_of(clock, kind, span_ns):
    if kind == "cycle":
        return clock.cycle(span_ns, 0, UNBOUNDED, UNBOUNDED).wait
    return lambda: clock.wait_until(clock.now().time_ns + span_ns, UNBOUNDED, UNBOUNDED)


def signalled_at_its_end(clock, wait, handler):
    """Another thread keeps the interpreter until the wait has slept for the last time, and then signals.
    If that thread gets no core before the wait has returned, it sends nothing, and both start again."""
    def send():
        begun.wait()
        if results:
            return
        sent.append(True)
        until = clock.now().time_ns + 100 * MS
        while clock.now().time_ns < until:
            pass
        _thread.interrupt_main(signal.SIGUSR1)

    interval = sys.getswitchinterval()
    usual = signal.signal(signal.SIGUSR1, lambda *_: handler())
    sys.setswitchinterval(60)
    try:
        for _ in range(100):
            begun, sent, results = threading.Event(), [], []
            sender = threading.Thread(target=send)
            sender.start()
            try:
                begun.set()
                results.append(wait())
            finally:
                sender.join()
            if sent:
                return results[0]
        pytest.fail("the other thread never ran during a wait")
    finally:
        sys.setswitchinterval(interval)
        signal.signal(signal.SIGUSR1, usual)


@both_waits
def test_a_signal_that_is_too_late_to_end_the_wait_is_handled_before_the_verdict(clock, kind):
    handled = []
    result = signalled_at_its_end(clock, wait_of(clock, kind, 5 * MS), lambda: handled.append(clock.now()))
    assert len(handled) == 1
    # On a crowded machine the thread may still have been asleep.
    assert result.outcome is Outcome.INTERRUPTED or handled[0].time_ns <= result.reading.time_ns


def test_a_handler_that_raises_leaves_no_tick_held(clock):
    with clock.cycle(5 * MS, 0, UNBOUNDED, UNBOUNDED) as cycle:
        with pytest.raises(ZeroDivisionError):
            signalled_at_its_end(clock, cycle.wait, lambda: 1 / 0)
        backup = threading.Thread(target=cycle.back_up, daemon=True)
        backup.start()
        backup.join(10)
        assert not backup.is_alive()


@both_waits
def test_unpacking_the_result_sets_off_no_garbage_collection(clock, kind):
    def note(*_):
        began[0] = clock.now().time_ns

    began, kept, thresholds = [0], [], gc.get_threshold()
    wait = wait_of(clock, kind, MS // 10)
    gc.callbacks.append(note)
    gc.set_threshold(20)
    try:
        for _ in range(200):
            if kind == "cycle":
                _, _, _, woke = wait()
            else:
                _, woke = wait()
            assert began[0] <= woke.time_ns
            kept.append(woke)
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(note)
    assert began[0] > kept[0].time_ns
