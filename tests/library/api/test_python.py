import array
import os
import pickle
import shutil
import signal
import struct
import sys
import threading
import time

import cotime
import pytest
from rig import SOURCE, run, wait_for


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
    assert clock.is_member() is True


def test_an_observer_by_choice_is_no_member_and_bounds_the_reference(clock):
    with cotime.Clock(observer=True) as observer:
        assert observer.is_member() is False
        before, seen, after = reference(), observer.now(), reference()
    assert before - seen.error_ns <= seen.time_ns <= after + seen.error_ns


def test_utc_bounds_this_machines_system_clock(clock):
    def has_a_bound():
        before, reading, after = time.time_ns(), clock.now(), time.time_ns()
        utc = clock.to_utc(reading)
        assert before - utc.error_ns <= utc.time_ns <= after + utc.error_ns
        return utc.error_ns < cotime.UNBOUNDED

    wait_for(has_a_bound, 10, "bound")  # It has none while the daemon has been held up for 20 ms.


@pytest.mark.parametrize("method, ahead_s", [("to_utc", 0), ("to_tai", 37)])
def test_translations_are_synced_on_a_host_with_a_steering_limit(plant, prefix, method, ahead_s):
    offset = time.time_ns() - reference()
    other_host = {"LD_PRELOAD": str(prefix / "tests/other-host.so"), "OTHER_UTC": f"{offset} 0"}
    plant.start_daemon("off", "--steering-limit-ppm", 1, env=os.environ | other_host)
    plant.boot("press")
    with cotime.Clock(plant.clock("press")) as clock:
        def synced():
            before, reading, after = reference(), clock.now(), reference()
            translated = getattr(clock, method)(reading)
            truth = translated.time_ns - offset - ahead_s * 10**9
            assert before - translated.error_ns <= truth <= after + translated.error_ns
            return translated.status is cotime.Status.SYNCED and translated

        assert wait_for(synced, 10, "SYNCED translation").error_ns <= 1000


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


def test_a_wait_that_gets_the_interpreter_back_late_says_so(clock):
    done = threading.Event()

    def keep_busy():
        while not done.is_set():
            pass

    busy = threading.Thread(target=keep_busy)
    busy.start()
    wakes = []
    for _ in range(20):
        deadline = clock.now().time_ns + 3_000_000
        wakes.append((clock.wait_until(deadline, 50_000, cotime.UNBOUNDED), clock.now().time_ns - deadline))
    done.set()
    busy.join()
    verdicts = [wake.outcome for wake, really_late in wakes if really_late > 1_000_000]
    assert len(verdicts) > 10
    # The thread can still lose the interpreter just after the call, which no verdict could foresee.
    assert verdicts.count(cotime.Outcome.LATE) >= len(verdicts) - 1


def test_arrays_give_what_single_calls_give(clock):
    count = 1000
    stamps, readings = bytearray(count * cotime.STAMP_SIZE), bytearray(count * 32)
    singles = [clock.stamp() for _ in range(count)]
    assert clock.convert_into(b"".join(singles), readings) == count
    assert list(struct.iter_unpack(cotime.READING_FORMAT, readings)) == clock.convert(singles)

    before = time.time_ns()
    for index in range(count):
        clock.stamp_into(stamps, index)
    after = time.time_ns()
    clock.convert_into(stamps, readings)
    direct = list(struct.iter_unpack(cotime.READING_FORMAT, readings))
    clock.to_utc_into(readings, readings)
    utc = list(struct.iter_unpack(cotime.READING_FORMAT, readings))
    assert all(before - error <= moment <= after + error for moment, error, *_ in utc)
    clock.from_utc_into(array.array("q", [moment for moment, *_ in utc]), readings)
    back = struct.iter_unpack(cotime.READING_FORMAT, readings)
    assert all(abs(again[0] - first[0]) <= again[1] for first, again in zip(direct, back, strict=True))


def test_an_array_of_the_wrong_kind_is_refused(clock):
    room = bytearray(64)
    for call, error, words in [
            (lambda: clock.convert_into(bytes(33), room), ValueError, "whole number"),
            (lambda: clock.convert_into(bytes(96), room), ValueError, "room for 2"),
            (lambda: clock.convert_into(bytes(32), bytes(32)), BufferError, "writable"),
            (lambda: clock.convert_into(memoryview(room)[1:33], room), ValueError, "multiple of 8"),
            (lambda: clock.from_utc_into(array.array("d", [1.7e18]), room), TypeError, "format 'd'"),
            (lambda: clock.stamp_into(room, 2), IndexError, "array of 2"),
            (lambda: clock.stamp_into(room, -1), IndexError, "array of 2"),
            (lambda: clock.convert([1]), TypeError, "not a Stamp")]:
        with pytest.raises(error, match=words):
            call()


def test_stamps_and_readings_cross_between_processes(clock):
    stamp, reading = pickle.loads(pickle.dumps((clock.stamp(), clock.now())))
    assert 0 <= reading.time_ns - clock.convert([stamp])[0].time_ns < 10**9
    assert reading.status is cotime.Status.SYNCED


def test_pip_builds_a_package_that_reads_the_clock(installed, tmp_path):
    site = tmp_path / "site"
    sources = shutil.copytree(SOURCE / "bindings/python", tmp_path / "python")
    environment = {name: os.environ[name] for name in ("PATH", "COTIME_CLOCK")}
    run(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", site,
        sources, env=environment | {"PKG_CONFIG_PATH": installed / "lib/pkgconfig", "HOME": tmp_path})
    program = "import cotime; print(cotime.__file__, cotime.Clock().now().status.name)"
    output = run(sys.executable, "-c", program, env=environment | {"PYTHONPATH": site}).stdout
    assert output.split() == [str(site / "cotime/__init__.py"), "SYNCED"]
