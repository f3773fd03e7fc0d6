"""A signal that comes as a Python wait begins."""

import os
import select
import signal
import stat
import subprocess
import sys
import threading
import time

import pytest
from cotime import UNBOUNDED, Clock, Outcome
from known_bug import known_bug, the_bug

WAIT_NS = 2 * 10**9


class Stop(Exception):
    pass


def stop(*_):
    raise Stop


def is_handled_before_the_deadline(clock, after_s):
    deadline = clock.now().time_ns + WAIT_NS
    try:
        signal.setitimer(signal.ITIMER_REAL, after_s)
        clock.wait_until(deadline, 0, UNBOUNDED)
        time.sleep(60)
    except Stop:
        pass
    return clock.now().time_ns < deadline


def test_a_handler_that_raises_ends_the_wait_however_early_its_signal_comes(clock):
    thread = threading.Thread()  # A program counts as one with threads from its first on.
    thread.start()
    thread.join()
    usual = signal.signal(signal.SIGALRM, stop)
    try:
        all_handled = all(is_handled_before_the_deadline(clock, (1 + i % 30) * 1e-6) for i in range(600))
    finally:
        signal.signal(signal.SIGALRM, usual)
    assert all_handled


def test_the_same_holds_in_a_program_that_never_had_a_thread(clock):
    subprocess.run([sys.executable, "-B", __file__], check=True, timeout=120)


@pytest.fixture
def pipes():
    """Two that may be the wake-up descriptor, as the ends to read and to write."""
    made = [os.pipe2(os.O_NONBLOCK) for _ in range(2)]
    usual = signal.getsignal(signal.SIGALRM)
    yield made
    signal.setitimer(signal.ITIMER_REAL, 0)
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGALRM, usual)
    for end in sum(made, ()):
        os.close(end)


@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize("deed", ["waits", "sets", "forks"])
def test_an_early_handler_leaves_the_wake_up_descriptor_as_the_program_meant_it(clock, pipes, deed, raises):
    def handler(*_):
        done.append(deed)
        if deed == "waits":
            assert clock.wait_until(clock.now().time_ns + 300_000, UNBOUNDED, UNBOUNDED)[0] is Outcome.ON_TIME
        elif deed == "sets":
            signal.set_wakeup_fd(other)
        elif (child := os.fork()) != 0:
            assert os.waitpid(child, 0)[1] == 0
        if raises:
            raise Stop

    (heard, own), (overheard, other) = pipes
    parent = os.getpid()
    signal.signal(signal.SIGALRM, handler)
    for i in range(200):
        done, as_meant = [], False
        signal.set_wakeup_fd(own)
        try:
            try:
                signal.setitimer(signal.ITIMER_REAL, (1 + i % 30) * 1e-6)
                while not done:
                    clock.wait_until(clock.now().time_ns + 500_000, 0, UNBOUNDED)
            except Stop:
                pass
            as_meant = signal.set_wakeup_fd(-1) == (other if deed == "sets" else own)
        finally:
            if os.getpid() != parent:
                os._exit(0 if as_meant else 1)
        assert as_meant
        [told] = select.select([heard, overheard], [], [], 0)[0]
        assert os.read(told, 10) == bytes([signal.SIGALRM])


@known_bug("python-handler-is-told-of-the-pipe")
def test_an_early_handler_is_told_of_the_programs_own_wake_up_descriptor(clock, pipes):
    (_, own), _ = pipes
    told = []
    signal.signal(signal.SIGALRM, lambda *_: told.append(signal.set_wakeup_fd(own)))
    signal.set_wakeup_fd(own)
    for i in range(20_000):
        signal.setitimer(signal.ITIMER_REAL, (1 + i % 30) * 1e-6)
        while len(told) == i:
            clock.wait_until(clock.now().time_ns, 0, UNBOUNDED)
        assert told[-1] == own or stat.S_ISFIFO(os.fstat(told[-1]).st_mode), "it is told of cotime's pipe"
        with the_bug():
            assert told[-1] == own


def test_the_next_wait_mends_a_descriptor_that_such_a_handler_has_put_back(clock, pipes):
    (_, own), _ = pipes
    told = []
    signal.signal(signal.SIGALRM, lambda *_: told.append(signal.set_wakeup_fd(-1)))
    for i in range(3000):
        signal.set_wakeup_fd(own)
        signal.setitimer(signal.ITIMER_REAL, (1 + i % 30) * 1e-6)
        while len(told) == i:
            clock.wait_until(clock.now().time_ns, 0, UNBOUNDED)
        signal.set_wakeup_fd(told[-1])
        clock.wait_until(clock.now().time_ns, 0, UNBOUNDED)
        assert signal.set_wakeup_fd(-1) == own


if __name__ == "__main__":
    signal.signal(signal.SIGALRM, stop)
    with Clock() as opened:
        assert all(is_handled_before_the_deadline(opened, (1 + i % 30) * 1e-6) for i in range(6000))
