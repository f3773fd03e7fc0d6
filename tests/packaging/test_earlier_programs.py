"""Programs that were built with an earlier release's headers and library run on this one, with no rebuild.

Part of each wait is inline, so they hold some of that release's code.
"""

import pytest

from releases import RELEASES, needs_old_packages
from rig import (LIBRARIES, PREFIX, SOURCE, agent_command, cotime, daemon_command, extract_packages, run,
                 wait_for)

pytestmark = needs_old_packages


@pytest.fixture(params=["0.7.0", "0.8.0"])
def build(request, tmp_path):
    root = PREFIX / "library-0.7.0" if request.param == "0.7.0" else extract_packages(
        tmp_path / "old", "libcotime0", "libcotime-dev", packages=RELEASES["old"])

    def build_one(example, *compiler):
        run(*compiler, "-O2", f"-I{root}/usr/include", SOURCE / "examples" / example, f"-L{root}/{LIBRARIES}",
            "-lcotime", "-o", tmp_path / "program")
        return tmp_path / "program"

    return build_one


@pytest.fixture
def guest(regions, start, shared):
    """The environment of a program in a guest of this release."""
    start(daemon_command(regions, shared))
    start(agent_command(regions, shared))
    cotime("wait", "--clock", shared / "clock")
    return {"LD_LIBRARY_PATH": str(PREFIX / "lib"), "COTIME_CLOCK": str(shared / "clock")}


def test_one_in_c_takes_stamps(build, guest):
    printed = run(build("sampler.c", "cc"), 0.5, env=guest, timeout=60).stdout
    blocks = [list(map(int, line.split())) for line in printed.splitlines()]
    times = [time for first, last, _, _ in blocks for time in (first, last)]
    assert len(blocks) == 100 and times == sorted(times)
    assert any(synced == 250 and widest <= 1000 for _, _, widest, synced in blocks)


def test_one_in_cpp_fires_on_its_schedule(build, guest, start, tmp_path):
    log = tmp_path / "log"
    with log.open("w") as output:
        actuator = start([build("actuator.cpp", "c++", "-std=c++20")], env=guest, stdout=output)
    wait_for(lambda: "fired" in log.read_text(), 20, "firing")
    actuator.terminate()
    assert actuator.wait(10) == 0
    fired = [int(at) for word, at in map(str.split, log.read_text().splitlines()) if word == "fired"]
    assert all(at % 1_000_000 <= 50_000 for at in fired)
