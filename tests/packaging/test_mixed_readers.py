"""An application keeps its library, while an agent of the other release takes over."""

import ctypes
import os
import signal

import pytest

from counter_file import CounterFile
from image import PACKAGE_NAMES
from releases import RELEASES, needs_old_packages
from rig import LIBRARIES, extract_packages, run, wait_for

pytestmark = needs_old_packages

HOLDOVER, SYNCED = 1, 2
UNBOUNDED = 2**63 - 1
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


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    return {release: extract_packages(tmp_path_factory.mktemp(release), *PACKAGE_NAMES, packages=packages)
            for release, packages in RELEASES.items()}


@pytest.mark.parametrize("host", RELEASES)
@pytest.mark.parametrize("stop", ["terminate", "kill"])
@pytest.mark.parametrize("first, then", [("old", "new"), ("new", "old")])
def test_it_follows_that_agent_through_jumps_and_never_goes_back(first, then, host, stop, roots, start,
                                                                 regions, shared):
    def environment(release):
        return {"LD_LIBRARY_PATH": f"{roots[release]}/{LIBRARIES}"}

    def launch(release, program, name, *flags):
        return start([roots[release] / "usr/bin" / program, "--regions", regions, "--state", shared / name,
                      *flags], env=environment(release))

    def launch_agent(release, name, *flags):
        return launch(release, "cotime-guest", name, "--name", name, "--clock", shared / f"{name}.clock",
                      *flags)

    def tool(release, *words, **options):
        return run(roots[release] / "usr/bin/cotime", *words, env=environment(release), **options)

    launch(host, "cotime-host", "host", "--metrics", "off")
    launch_agent("new", "lathe")
    wait_for((shared / "lathe.clock").exists, 20, "page with the counter's rate")
    counter = CounterFile(shared / "counter", shared / "lathe.clock")
    counter.jump(1000 * SECOND)
    agent = launch_agent(first, "press", *counter.flags)
    page = shared / "press.clock"
    applications = [Application(roots[release], page) for release in RELEASES]
    wait_for(lambda: applications[0].now().status == SYNCED, 20, "SYNCED")
    getattr(agent, stop)()
    agent.wait()
    last = applications[0].now()
    agent = launch_agent(then, "press", *counter.flags)

    def read_in_turn():
        """Both are members, so they share one order."""
        nonlocal last
        readings = []
        for application in applications:
            before, last = last, application.now()
            assert last.time_ns >= before.time_ns and last.epoch == before.epoch
            readings.append(last)
        return readings

    for size in (0, -5 * SECOND, 5 * SECOND):
        agent.send_signal(signal.SIGSTOP)
        os.waitpid(agent.pid, os.WUNTRACED)
        counter.jump(size)
        tool(host, "mark", "press", "--regions", regions)
        assert all((each.status, each.error_ns) == (HOLDOVER, UNBOUNDED) for each in read_in_turn())
        agent.send_signal(signal.SIGCONT)
        wait_for(lambda: all(each.status == SYNCED for each in read_in_turn()), 20, "SYNCED")
