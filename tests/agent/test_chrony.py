"""A real chronyd, which cannot touch the machine's clock: it has no CAP_SYS_TIME."""

import contextlib
import getpass
import os
import random
import socket
import statistics
import struct
import subprocess
import time

import pytest
from known_bug import known_bug, the_bug
from rig import PREFIX, SOURCE, run, unpack, wait_for


SLOWEST_FEED_S = 0.016  # The agent sleeps for 12.5 ms between samples, and then works.
DAY_NS = 86_400 * 10**9
# Preloaded, it puts a program's system clock a second ahead while the file STEPPED exists.
STEPPED_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
  static __typeof__(&clock_gettime) real;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += access(STEPPED, F_OK) == 0;
  return result;
}
"""


def start_chronyd(plant, settings=None, script=None):
    """With a `script`, it steers the clock of scripted_kernel.cpp."""
    root = unpack("chrony")
    (plant.folder / "chrony.conf").write_text(f"""
        {settings or f"refclock SOCK {plant.folder}/feed.sock refid COTM poll 0 precision 1e-7"}
        port 0
        cmdport 0
        bindcmdaddress /
        pidfile {plant.folder}/chronyd.pid
        logdir {plant.folder}
        log refclocks tracking
        logbanner 0
    """)
    drop = ["setpriv", "--bounding-set=-sys_time", "--inh-caps=-sys_time"] if os.geteuid() == 0 else []
    chronyd = [root / "usr/sbin/chronyd", "-d", "-U", "-u", getpass.getuser(),
               "-f", plant.folder / "chrony.conf"]
    environment = {**os.environ, "LD_LIBRARY_PATH": str(root / "usr/lib/x86_64-linux-gnu")}
    if not script:
        return plant.start(*drop, *chronyd, "-x", env=environment)
    return plant.start(*drop, "env", f"LD_PRELOAD={PREFIX}/tests/scripted-kernel.so", f"FEED_SCRIPT={script}",
                       f"FEED_SOCKET={plant.folder}/chrony.cotime.sock", *chronyd, env=environment,
                       stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def log(plant, name):
    path = plant.folder / f"{name}.log"
    return [line.split() for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def raw_offsets(plant):
    return [float(row[6]) for row in log(plant, "refclocks") if row[6] != "-"]


def feed(plant):
    return plant.in_guest("press", "status")["chrony"]


def broken_links(plant):
    links = plant.in_guest("press", "doctor", expect=1)["links"]
    return [link["link"] for link in links if link["health"] == "BROKEN"]


def test_chronyd_follows_the_feed_only_while_synced(plant):
    plant.start_daemon()
    plant.boot("press", "--chrony-socket", plant.folder / "feed.sock", "--max-unchecked-s", 1)
    wait_for(lambda: feed(plant)["state"] == "failing", 10, "failing feed")
    assert broken_links(plant) == ["chrony"]

    chronyd = start_chronyd(plant)
    wait_for(lambda: any(row[2] == "COTM" for row in log(plant, "tracking")), 60, "selection by chronyd")
    assert plant.in_guest("press", "doctor")["ok"]
    # Host and guest share one system clock here, so the true offset is 0.
    assert statistics.median(map(abs, raw_offsets(plant))) < 1e-6

    plant.kill(plant.daemon)
    plant.wait_until("press", "HOLDOVER")
    wait_for(lambda: feed(plant)["state"] == "waiting", 10, "silent feed")
    samples = len(raw_offsets(plant))
    time.sleep(1)
    assert len(raw_offsets(plant)) == samples
    assert broken_links(plant) == ["daemon"]

    plant.start_daemon()
    wait_for(lambda: len(raw_offsets(plant)) > samples, 20, "sample after the outage")

    chronyd.terminate()
    chronyd.wait()
    wait_for(lambda: feed(plant)["state"] == "failing", 10, "failing feed")
    start_chronyd(plant)
    wait_for(lambda: feed(plant)["state"] == "feeding", 10, "feed to the new chronyd")


def test_chronyd_gets_a_sample_after_each_restart_of_the_daemon(plant):
    plant.start_daemon()
    plant.boot("press", "--chrony-socket", plant.folder / "feed.sock", "--max-unchecked-s", 1)
    start_chronyd(plant)
    wait_for(lambda: raw_offsets(plant), 60, "first sample")
    for _ in range(3):
        plant.kill(plant.daemon)
        plant.wait_until("press", "HOLDOVER")
        samples = len(raw_offsets(plant))
        plant.start_daemon()
        wait_for(lambda: len(raw_offsets(plant)) > samples, 20, "sample after the outage")


def test_samples_that_stay_unread_fail_the_feed_though_the_queue_has_room(plant):
    def lags_and_has_failed():
        lately = divmod(time.time() * 1e6 - 4e5, 1e6)
        with contextlib.suppress(BlockingIOError):
            while struct.unpack_from("qq", slow.recv(64, socket.MSG_PEEK)) < lately:
                slow.recv(64)
        return feed(plant)["detail"] == "chronyd is not reading"

    start_other_host(plant)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as slow:
        slow.bind(str(plant.folder / "feed.sock"))
        wait_for(lags_and_has_failed, 20, "failing feed")


def test_a_hung_chronyd_does_not_keep_samples_from_its_successor(plant):
    start_other_host(plant)
    with refclock(plant.folder / "feed.sock"):
        wait_for(lambda: feed(plant)["detail"] == "chronyd is not reading", 60, "failing feed")
        (plant.folder / "feed.sock").unlink()
        with refclock(plant.folder / "feed.sock") as leap:
            assert leap() == 0


def shipped_settings(plant):
    shipped = (SOURCE / "packaging/chrony/chrony.conf").read_text()
    return shipped.replace("/run/", f"{plant.folder}/").replace("\nrtcsync", "")


def corrections(plant, behind, seconds):
    """What chronyd makes of samples by which the system clock is `behind(seconds since the first)`."""
    noise = random.Random(1)
    before, began = len(log(plant, "tracking")), time.monotonic()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
        for _ in range(seconds * 80):
            offset = behind(time.monotonic() - began) + noise.gauss(0, 50e-9)
            now = divmod(time.time_ns() // 1000, 10**6)
            sample = struct.pack("qqdiiii", *now, offset, 0, 0, 0, 0x534F434B)
            sender.sendto(sample, str(plant.folder / "chrony.cotime.sock"))
            time.sleep(0.0125)
    return [-float(row[6]) for row in log(plant, "tracking")[before:] if row[2] == "COTM"]


def test_on_the_shipped_configuration_chronyd_corrects_a_pause_by_its_length_and_no_more(plant):
    """Under -x no step succeeds, so each update's offset is the whole step that chronyd would make."""
    start_chronyd(plant, shipped_settings(plant))
    wait_for((plant.folder / "chrony.cotime.sock").exists, 10, "chronyd's socket")
    assert corrections(plant, lambda _: 0, 2)
    for was, behind in [(0, 0.0002), (0.0002, 1)]:
        found = corrections(plant, lambda _: behind, 3)
        assert found[-1] == pytest.approx(behind, abs=2e-6)
        assert all(min(abs(each - was), abs(each - behind)) < 2e-6 for each in found), found


def follow_slews(plant, ppm, feed_s, seed, noise_s=50e-9):
    """On scripted time: the clock's worst error, how long it stays over 1 us after a slew, and its steps."""
    chronyd = start_chronyd(plant, shipped_settings(plant), script=f"{feed_s} {ppm} {noise_s} {seed}")
    return [float(each) for each in chronyd.communicate(timeout=60)[0].split()]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("feed_s", [0.0125, SLOWEST_FEED_S])
@pytest.mark.parametrize("ppm", [0, 4, 10, -10])
def test_the_system_clock_stays_within_1us_when_the_hosts_rate_changes_by_10_ppm(plant, ppm, feed_s, seed):
    worst, _, _ = follow_slews(plant, ppm, feed_s, seed)
    assert worst < 1e-6


@pytest.mark.parametrize("seed", range(4))
def test_the_noise_of_a_slow_path_does_not_step_the_system_clock(plant, seed):
    worst, _, steps = follow_slews(plant, 0, 0.0125, seed, noise_s=300e-9)
    assert worst < 1e-6 and steps == 0


@known_bug("system-clock-lags-a-slew-of-the-host")
@pytest.mark.parametrize("ppm", [20, 100, 500])
def test_the_system_clock_stays_within_1us_in_a_faster_slew(plant, ppm):
    worst, settling_s, _ = follow_slews(plant, ppm, 0.0125, seed=1)
    assert worst < ppm * 0.1e-6 and settling_s < 1
    with the_bug():
        assert worst < 1e-6


def start_other_host(plant, **clocks):
    plant.start_daemon(env=os.environ | clocks | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so")})
    plant.boot("press", "--chrony-socket", plant.folder / "feed.sock")


@contextlib.contextmanager
def refclock(path, patience=10):
    """Stands in for chronyd's socket. Gives a function that returns the leap field of the next sample."""
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind(str(path))
        listener.settimeout(patience)
        yield lambda: struct.unpack("qqdiiii", listener.recv(64))[4]


def test_the_feed_is_quick_enough_to_follow_a_gentle_slew(plant):
    start_other_host(plant)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind(str(plant.folder / "feed.sock"))
        listener.settimeout(10)

        def sixth_of_gaps_is_short():
            """A busy machine only lengthens gaps, so no stretch of a slower feed can pass."""
            times = [struct.unpack_from("qq", listener.recv(64)) for _ in range(60)]
            gaps = sorted(b[0] - a[0] + (b[1] - a[1]) / 1e6 for a, b in zip(times, times[1:]))
            return gaps[10] < SLOWEST_FEED_S

        wait_for(sixth_of_gaps_is_short, 20, "quick stretch of the feed")


def test_a_pending_leap_second_is_passed_on(plant):
    start_other_host(plant, OTHER_LEAP="1")
    with refclock(plant.folder / "feed.sock") as leap:
        assert leap() == 1


@known_bug("fed-guest-leaps-apart-from-its-host")
def test_a_leap_that_a_step_has_made_the_host_forget_is_not_passed_on(plant):
    upsets = plant.folder / "upsets"
    upsets.write_bytes(bytes(32))
    # An hour behind, the stand-in never reaches its leap at this machine's next midnight.
    offset = time.time_ns() - 3600 * 10**9 - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    start_other_host(plant, OTHER_LEAP="1", OTHER_UPSETS=str(upsets), OTHER_UTC=f"{offset} 0")
    with upsets.open("r+b") as file:
        file.write(struct.pack("q", 10**6))
    wait_for(lambda: plant.in_guest("press", "now")["host_clock"]["steps"], 10, "step")
    with refclock(plant.folder / "feed.sock") as leap:
        announced = leap()
    assert announced in (0, 1)
    with the_bug():
        assert announced == 0


@pytest.mark.parametrize("is_announced_first", [True, False])
def test_a_guest_that_was_stepped_hears_of_the_opposite_leap(plant, is_announced_first):
    """Only that makes chronyd arm the kernel's leap again, if its time zone files have raised the flag."""
    announced, stepped, feed_socket = (plant.folder / name for name in ("announced", "stepped", "feed.sock"))
    # At yesterday's noon, the stand-in is far from a day's end, and never reaches its leap.
    offset = (time.time_ns() // DAY_NS - 1) * DAY_NS + DAY_NS // 2
    offset -= time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    plant.start_daemon(env=os.environ | {"LD_PRELOAD": str(PREFIX / "tests/other-host.so"),
                                         "OTHER_LEAP": str(announced), "OTHER_UTC": f"{offset} 0"})
    module = plant.folder / "stepped.so"
    run("cc", "-shared", "-fPIC", f'-DSTEPPED="{stepped}"', "-xc", "-", "-o", module, input=STEPPED_CLOCK)
    plant.boot("press", "--chrony-socket", feed_socket, env=os.environ | {"LD_PRELOAD": str(module)})
    with refclock(feed_socket) as leap:
        def leaps(count):
            return {leap() for _ in range(count)}

        assert leap() == 0
        if is_announced_first:
            announced.touch()
            wait_for(lambda: leaps(10) == {1}, 20, "announcement")
        stepped.touch()
        heard = leaps(200)  # These outlast the feed's answer to a step.
        announced.touch()
        wait_for(lambda: heard.update(latest := leaps(10)) or latest == {1}, 20, "announcement")
    assert 2 in heard


def test_the_feed_ends_with_the_daemon_although_the_guest_stays_synced(plant):
    """The host's clock may be steered or stepped meanwhile, and chronyd would step the guest's to a guess."""
    start_other_host(plant)
    start_chronyd(plant)
    wait_for(lambda: feed(plant)["state"] == "feeding", 10, "feed")
    wait_for(lambda: plant.in_guest("press", "now")["holdover_margin_ns"] > 1e9, 20, "a second of margin")
    plant.kill(plant.daemon)
    wait_for(lambda: feed(plant)["state"] == "waiting", 10, "silent feed")
    assert plant.in_guest("press", "now")["status"] == "SYNCED"


def test_a_host_that_follows_nothing_is_fed_as_another_source_if_there_is_one(plant):
    start_other_host(plant, OTHER_FREE="1")
    with refclock(plant.folder / "feed.sock") as leap:
        assert leap() == 0
    with refclock(plant.folder / "feed-free.sock") as leap:
        assert leap() == 0
        wait_for(lambda: "chronyd is told so" in feed(plant)["detail"], 10, "word of the host's state")


def test_a_full_queue_does_not_make_a_host_that_follows_nothing_pass_for_one_that_does(plant):
    with refclock(plant.folder / "feed-free.sock"), refclock(plant.folder / "feed.sock", patience=2) as leap:
        with contextlib.ExitStack() as senders, pytest.raises(BlockingIOError):
            while True:
                sender = senders.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
                sender.sendto(b"", socket.MSG_DONTWAIT, str(plant.folder / "feed-free.sock"))
        start_other_host(plant, OTHER_FREE="1")
        with pytest.raises(TimeoutError):
            leap()


def test_the_doctor_finds_a_system_clock_that_is_fed_but_wrong(plant):
    ahead = time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + 2 * 10**9
    start_other_host(plant, OTHER_UTC=f"{ahead} 0")
    start_chronyd(plant)
    wait_for(lambda: feed(plant)["state"] == "feeding", 10, "feed")
    assert feed(plant)["offset_ns"] == pytest.approx(-2e9, rel=0.01)
    assert broken_links(plant) == ["chrony"]
