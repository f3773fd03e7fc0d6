"""The last release's library and this one's read in order with each other, whichever agent publishes."""

import ctypes
import itertools
import signal
import threading
import time

import pytest

from counter_file import CounterFile
from image import PACKAGE_NAMES
from releases import RELEASES, needs_old_packages
from rig import LIBRARIES, extract_packages, run, wait_for

pytestmark = needs_old_packages

SYNCED = 2
SECOND = 10**9


class Reading(ctypes.Structure):
    _fields_ = [("time_ns", ctypes.c_int64), ("error_ns", ctypes.c_int64), ("status", ctypes.c_int32),
                ("disruptions", ctypes.c_uint32), ("epoch", ctypes.c_uint64)]


class Application:
    def __init__(self, root, page):
        self.library = ctypes.CDLL(str(root / LIBRARIES / "libcotime.so.0"))
        self.library.cotime_now.restype = Reading
        self.handle = ctypes.c_void_p()
        wait_for(lambda: self.library.cotime_open(bytes(page), ctypes.byref(self.handle)) == 0, 20, "page")

    def now(self):
        return self.library.cotime_now(self.handle)


class Readers(threading.Thread):
    """Reads each application in turn, but not while `paused` is held."""

    def __init__(self, applications):
        super().__init__(daemon=True)
        self.applications = applications
        self.paused, self.done = threading.Lock(), threading.Event()
        self.falls, self.epochs = [], set()

    def run(self):
        last = 0
        while not self.done.wait(0.0001):
            with self.paused:
                for reading in [application.now() for application in self.applications * 2]:
                    if reading.time_ns < last:
                        self.falls.append(last - reading.time_ns)
                    last = reading.time_ns
                    self.epochs.add(reading.epoch)

    def await_synced(self):
        wait_for(lambda: all(each.now().status == SYNCED for each in self.applications), 20, "SYNCED")


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    return {release: extract_packages(tmp_path_factory.mktemp(release), *PACKAGE_NAMES, packages=packages)
            for release, packages in RELEASES.items()}


@pytest.mark.parametrize("host", RELEASES)
def test_both_keep_order_through_dated_markers_and_each_change_of_agent(host, roots, start, regions, shared):
    def environment(release):
        return {"LD_LIBRARY_PATH": f"{roots[release]}/{LIBRARIES}"}

    def launch(release, program, name, *flags):
        return start([roots[release] / "usr/bin" / program, "--regions", regions, "--state", shared / name,
                      *flags], env=environment(release))

    def launch_agent(release, name, *flags):
        return launch(release, "cotime-guest", name, "--name", name, "--clock", shared / f"{name}.clock",
                      *flags)

    def jump(nanoseconds):
        with readers.paused:
            counter.jump(nanoseconds)
            run(roots[host] / "usr/bin/cotime", "mark", "press", "--regions", regions, env=environment(host))
        time.sleep(0.1)

    launch(host, "cotime-host", "host", "--metrics", "off")
    launch_agent("new", "lathe")
    wait_for((shared / "lathe.clock").exists, 20, "page with the counter's rate")
    counter = CounterFile(shared / "counter", shared / "lathe.clock")
    counter.jump(1000 * SECOND)
    agent = launch_agent("old", "press", *counter.flags)
    readers = Readers([Application(root, shared / "press.clock") for root in roots.values()])
    assert len({ctypes.cast(each.library.cotime_now, ctypes.c_void_p).value
                for each in readers.applications}) == 2
    readers.await_synced()
    readers.start()
    for size, release in itertools.product((-5 * SECOND, 0, 5 * SECOND), ("new", "old")):
        agent.kill()
        agent.wait()
        time.sleep(0.1)
        jump(size)
        jump(-size)
        agent = launch_agent(release, "press", *counter.flags)
        readers.await_synced()
        agent.send_signal(signal.SIGSTOP)
        jump(size)
        agent.send_signal(signal.SIGCONT)
        readers.await_synced()
    assert readers.is_alive()
    readers.done.set()
    readers.join()
    assert readers.falls == []
    assert len(readers.epochs) == 1
