"""What `cotime audit` says while one application is without a bound, and the agent is SYNCED."""

import signal
import subprocess
import sys
import time

import pytest
from counter_file import CounterFile
from known_bug import known_bug, the_bug
from prerequisites import require_root
from rig import PREFIX, WITH_BINDING, wait_for
from test_audit import SECOND, audit, good_moment, places_of

APPLICATION = """
import cotime, os, sys, time
if sys.argv[2:]:
    os.setgroups([]), os.setgid(65534), os.setuid(65534)
clock = cotime.Clock(sys.argv[1])
while input():
    print(time.time_ns(), int(clock.now().status is cotime.Status.SYNCED), flush=True)
"""


def idle_application(plant, *as_observer):
    """Returns what makes it read, and gives when it did and whether that was SYNCED."""
    def read():
        process.stdin.write(b"read\n")
        return [int(word) for word in process.stdout.readline().split()]

    process = plant.start(sys.executable, "-c", APPLICATION, plant.clock("press"), *as_observer,
                          env=WITH_BINDING, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    wait_for(lambda: read()[1], 20, "SYNCED reading")
    return read


def lose_folder(plant):
    plant.kill(plant.agents["press"])
    for file in plant.folder.glob("press.clock*"):
        file.unlink()


def wait_until_judged(place):
    def cause_now():
        now = time.time_ns()
        return audit(now, now, *place)["stretches"][0]["cause"]

    wait_for(lambda: cause_now() in (None, "old_page"), 60, "record of the new clock")


@pytest.mark.parametrize("region", ["kept",
                                    pytest.param("lost", marks=known_bug("audit-misses-a-late-follower"))])
def test_a_reading_on_a_folder_that_was_lost_with_no_agent_is_not_good(plant, region):
    plant.start_daemon()
    plant.boot("press")
    host = places_of(plant)[0]
    good_moment(host)
    read = idle_application(plant)
    lose_folder(plant)
    if region == "lost":
        (plant.regions / "guest-press").unlink()
    plant.boot("press")
    wait_until_judged(("press", *host))
    moment, synced = read()
    assert not synced
    verdict = audit(moment, moment, "press", *host)["verdict"]
    with the_bug():
        assert verdict != "good"
    assert audit(moment, moment, "press", *host)["causes"] == {"old_page": 1}
    plant.kill(plant.agents["press"])  # Only the operator can tell that nobody has those files any more.
    [stand_in] = plant.folder.glob("press.clock.old-*")
    stand_in.unlink()
    plant.boot("press")
    good_moment(("press", *host))


def test_a_new_container_is_good_on_the_region_of_the_last(plant):
    require_root()
    plant.start_daemon()
    plant.boot("press")
    host = "press", *places_of(plant)[0]
    good_moment(host)
    lose_folder(plant)
    plant.start("unshare", "--pid", "--mount-proc", "--kill-child", PREFIX / "bin/cotime-guest", "--name",
                "press", "--regions", plant.regions, "--clock", plant.clock("press"), "--state",
                plant.folder / "press")
    good_moment(host)


@known_bug("audit-misses-an-observer-that-read-ahead")
def test_a_reading_of_an_observer_that_had_read_ahead_is_not_good(plant):
    require_root()
    plant.folder.chmod(0o755)
    plant.start_daemon()
    plant.boot("bystander")
    counter = CounterFile(plant.folder / "counter", plant.clock("bystander"))
    plant.boot("press", *counter.flags, "--oscillator", "shared")
    host = "press", *places_of(plant)[0]
    read = idle_application(plant, "as an observer")
    plant.agents["press"].send_signal(signal.SIGSTOP)
    plant.let_a_round_fall_due()
    counter.jump(3600 * SECOND)
    read()
    counter.jump(-3600 * SECOND)
    plant.agents["press"].send_signal(signal.SIGCONT)
    good_moment(host)
    moment, synced = read()
    assert not synced
    verdict = audit(moment, moment, *host)["verdict"]
    with the_bug():
        assert verdict != "good"
