"""Real daemons that are shown other hosts' clocks, each a line over this machine's CLOCK_MONOTONIC_RAW."""

import itertools
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections import namedtuple

import pytest
from mock_ptp4l import LISTENING, Ptp4l
from plant import Plant
from rig import PREFIX, WITH_BINDING, cotime, run, wait_for

ON_TIME, SYNCED = 0, 2
TAI_OFFSET_NS = 37 * 10**9
HOSTS_WORDS = slice(128, 640)  # Of a region: the status, the launch and the announcement.

Firing = namedtuple("Firing", "millisecond outcome tai error status before after")


class Host(Plant):
    """Its system clock is `utc_offset + utc_ppm` over the truth, and its crystal is `raw_ppm` off."""

    def __init__(self, plant, name, utc_offset, utc_ppm=0, raw_offset=0, raw_ppm=0, reference="raw", limit=1):
        super().__init__(plant.folder / name, plant.regions / name)
        self.folder.mkdir()
        self.regions.mkdir()
        self.processes = plant.processes
        self.utc_offset, self.utc_ppm, self.kernel = utc_offset, utc_ppm, {}
        self.flags = ["--steering-limit-ppm", limit, "--reference", reference]
        self.launch(name, raw_offset, raw_ppm)
        self.boot("press")

    def launch(self, identity, raw_offset, raw_ppm=0):
        clocks = {"OTHER_RAW": f"{raw_offset} {raw_ppm}", "OTHER_UTC": f"{self.utc_offset} {self.utc_ppm}"}
        self.start_daemon("off", *self.flags, "--identity", identity,
                          env=os.environ | clocks | self.kernel |
                          {"LD_PRELOAD": str(PREFIX / "tests/other-host.so")})

    def follow_grandmaster(self, identity):
        ptp4l = Ptp4l(self.folder / "ptp4l")
        (self.folder / "maxerror").write_text("0")  # As linuxptp leaves it.
        self.kernel = {"OTHER_MAXERROR": str(self.folder / "maxerror")}
        self.flags += ["--time-source", f"ptp4l:{self.folder}/ptp4l"]
        self.kill(self.daemon)
        self.launch(identity, raw_offset=0)
        self.wait_for_source("following")
        return ptp4l

    def wait_for_source(self, state):
        wait_for(lambda: (now := self.in_guest("press", "now")).get("utc_status") == "SYNCED" and
                 now["host_clock"]["source"]["state"] == state, 20, state)

    def tai(self, truth):
        return truth + self.utc_offset + TAI_OFFSET_NS + round(truth * self.utc_ppm * 1e-6)

    def start_example(self, seconds):
        return self.start(PREFIX / "examples/tai_millisecond", seconds, stdout=subprocess.PIPE, text=True,
                          env=os.environ | {"COTIME_CLOCK": str(self.clock("press"))})

    def firings(self, example):
        """Those that are SYNCED, all of which must be within their bounds."""
        lines = example.communicate(timeout=60)[0].splitlines()
        assert example.returncode == 0
        found = [Firing(*map(int, line.split())) for line in lines]
        for each in found:
            assert self.tai(each.before) - each.error <= each.tai <= self.tai(each.after) + each.error
        return [each for each in found if each.status == SYNCED]

    def clock_errors(self, firings):
        """Against this host's own clock, by millisecond, wherever the bracket is narrow enough to tell."""
        return {each.millisecond: each.tai - self.tai((each.before + each.after) // 2)
                for each in firings if each.outcome == ON_TIME and each.after - each.before < 300}


def about_now():
    return time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def test_guests_of_two_hosts_fire_together_and_merge_their_samples_in_order(plant):
    apart = 300
    utc = about_now()
    hosts = [Host(plant, "north", utc, raw_ppm=-33),
             Host(plant, "south", utc + apart, raw_ppm=54, raw_offset=86_400 * 10**9)]
    readings = [host.in_guest("press", "now") for host in hosts]
    assert readings[0]["epoch"] != readings[1]["epoch"]
    assert readings[1]["time_ns"] - readings[0]["time_ns"] > 86_000 * 10**9

    examples = [host.start_example(3) for host in hosts]
    fired = [host.firings(example) for host, example in zip(hosts, examples)]
    for each in fired[0] + fired[1]:
        assert each.outcome != ON_TIME or each.tai >= each.millisecond * 10**6 - each.error

    north, south = (host.clock_errors(firings) for host, firings in zip(hosts, fired))
    skews = sorted(abs(north[tick] - south[tick]) for tick in north.keys() & south.keys())
    assert len(skews) > 100
    print(f"{len(skews)} firings: clock errors apart by p50 {skews[len(skews) // 2]} ns, "
          f"p99 {skews[len(skews) * 99 // 100]} ns, worst {skews[-1]} ns")
    assert skews[-1] < 1000

    # No sample may come after one that was truly taken over 1 us later, beyond what the hosts differ by.
    latest, worst = 0, 0
    for each in sorted(fired[0] + fired[1], key=lambda each: each.tai):
        worst = max(worst, latest - each.after)
        latest = max(latest, each.before)
    print(f"the worst pair is out of order by {worst} ns")
    assert worst < 1000 + apart


def test_the_sampled_values_example_counts_from_the_top_of_each_second_of_tai(plant):
    def publish():
        printed = run(PREFIX / "examples/sampled_values", 1.1,
                      env=os.environ | {"COTIME_CLOCK": str(host.clock("press"))}).stdout
        return [tuple(map(int, line.split())) for line in printed.splitlines()]

    host = Host(plant, "north", about_now())
    ptp4l = host.follow_grandmaster("north")
    before = host.tai(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))
    frames = publish()
    after = host.tai(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW))
    assert all(at % 10**9 == count * 10**9 // 4800 for at, count, _ in frames)
    synchronized = [at for at, _, synch in frames if synch == 2]
    assert len(synchronized) > 100
    assert before < synchronized[0] < synchronized[-1] < after
    ptp4l.port = LISTENING
    host.wait_for_source("lost")
    wait_for(lambda: "grandmaster" not in host.in_guest("press", "now")["host_clock"]["quality"], 20,
             "end of the holdover")
    assert {synch for _, _, synch in publish()} == {0}


@pytest.mark.parametrize("reference, ppm", [("raw", 5000), ("raw", -5000), ("tai", 54), ("tai", 5000)])
def test_any_steady_correction_is_served(plant, reference, ppm):
    drift = round(time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) * ppm * 1e-6)
    host = Host(plant, "north", about_now() - drift, utc_ppm=ppm, reference=reference)
    wait_for(lambda: len(host.firings(host.start_example(0.3))) > 100, 20, "SYNCED TAI")


@pytest.mark.parametrize("reference", ["raw", "tai"])
def test_the_standing_gives_the_declared_limit(plant, reference):
    host = Host(plant, "north", about_now(), reference=reference, limit=0.5)
    assert wait_for(lambda: host.in_guest("press", "now").get("host_clock"), 10,
                    "standing")["steering_limit_ppm"] == 0.5


def test_no_deadline_has_a_bound_while_the_host_suspends(plant):
    def bound_of_a_deadline():
        program = ("import cotime, sys, time; "
                   "print(cotime.Clock(sys.argv[1]).from_utc(time.time_ns() + 10**9).error_ns)")
        return int(run(sys.executable, "-B", "-c", program, host.clock("press"), env=WITH_BINDING).stdout)

    host = Host(plant, "north", about_now())
    wait_for(lambda: bound_of_a_deadline() < 10**6, 10, "bound")
    run(PREFIX / "bin/cotime-host", "--regions", host.regions, "--sleep-hook", "pre")
    wait_for(lambda: bound_of_a_deadline() == 2**63 - 1, 5, "end of the bound")
    run(PREFIX / "bin/cotime-host", "--regions", host.regions, "--sleep-hook", "post")
    wait_for(lambda: bound_of_a_deadline() < 10**6, 10, "bound")


def test_a_declared_limit_does_not_reach_the_guests_own_bound(plant):
    """In the guest's envelope, this one would widen the bound by a millisecond between rounds."""
    host = Host(plant, "north", about_now(), limit=100_000)
    now = wait_for(lambda: (now := host.in_guest("press", "now"))["status"] == "SYNCED" and now, 10, "SYNCED")
    assert now["utc_status"] == "HOLDOVER"


def test_the_sampler_example_goes_on_in_a_new_epoch_that_is_behind(plant):
    host = Host(plant, "north", about_now(), raw_offset=3600 * 10**9)
    host.kill(host.daemon)
    host.launch("south", raw_offset=0)
    wait_for(lambda: host.in_guest("press", "status")["needs_new_epoch"], 10, "wait for consent")
    sampler = host.start(PREFIX / "examples/sampler", 1e6, stdout=subprocess.PIPE,
                         env=os.environ | {"COTIME_CLOCK": str(host.clock("press"))})
    first = int(sampler.stdout.readline().split()[0])
    cotime("new-epoch", "--clock", host.clock("press"))
    deadline = threading.Timer(20, sampler.kill)
    deadline.start()
    behind = (line for line in sampler.stdout if int(line.split()[0]) < first)
    blocks = list(itertools.islice(behind, 100))
    deadline.cancel()
    assert len(blocks) == 100


def test_a_guest_that_waits_for_a_new_epoch_has_no_utc(plant):
    host = Host(plant, "north", about_now(), raw_offset=3600 * 10**9)
    assert host.in_guest("press", "now")["host_clock"]["tai_offset_s"] == 37
    host.kill(host.daemon)
    host.launch("south", raw_offset=0)
    wait_for(lambda: "utc_ns" not in host.in_guest("press", "now"), 10, "refusal")
    example = host.start_example(0.1)
    example.communicate()
    assert example.returncode == 3
    wait_for(lambda: host.in_guest("press", "status")["needs_new_epoch"], 10, "wait for consent")
    cotime("new-epoch", "--clock", host.clock("press"))
    wait_for(lambda: host.in_guest("press", "now").get("utc_status") == "SYNCED", 10, "UTC in the new epoch")
    assert host.firings(host.start_example(0.3))


def test_the_hosts_setting_consents_for_a_guest_that_is_ahead_until_it_is_taken_away(plant):
    host = Host(plant, "north", about_now(), raw_offset=3600 * 10**9)
    first = host.in_guest("press", "now")
    host.kill(host.daemon)
    host.flags.append("--may-change-epoch")
    host.launch("south", raw_offset=1800 * 10**9)
    wait_for(lambda: (now := host.in_guest("press", "now"))["status"] == "SYNCED" and
             now["epoch"] != first["epoch"], 10, "new epoch")
    second = host.in_guest("press", "now")
    assert second["time_ns"] < first["time_ns"]
    host.kill(host.daemon)
    host.flags.pop()
    host.launch("east", raw_offset=0)
    wait_for(lambda: host.in_guest("press", "status")["needs_new_epoch"], 10, "wait for consent")
    third = host.in_guest("press", "now")
    assert third["epoch"] == second["epoch"] and third["time_ns"] > second["time_ns"]


def test_the_doctor_names_what_a_host_and_its_guest_lack_for_a_cell(plant):
    def cell_links(report):
        return [link for link in report["links"] if link["link"] == "cell"]

    def lacks(report):
        return [link["detail"] for link in cell_links(report) if link["health"] == "BROKEN"]

    def run_on(timescale):
        command = ["run", "--clock", host.clock("press"), "--period", "1ms", "--timescale", timescale, "--"]
        started = host.start(PREFIX / "bin/cotime", *command, "sh", "-c", "echo; exec sleep 60",
                             stdout=subprocess.PIPE)
        started.stdout.readline()
        return started

    host = Host(plant, "north", about_now(), limit=0)
    unset = ["steering_limit_ppm is not set",
             "the host is not known to follow a source: its source is unknown",
             "may_change_epoch is not set"]
    assert lacks(host.on_host("doctor", "--cell", expect=1)) == unset
    assert lacks(host.in_guest("press", "doctor", "--cell", expect=1)) == unset
    [mention] = cell_links(host.on_host("doctor"))
    assert mention["health"] == "ok" and all(lack in mention["detail"] for lack in unset)

    def comes_to_lack(ask, *beginnings):
        """A stall of the daemon takes TAI's bound away for a moment."""
        def does():
            result = subprocess.run([PREFIX / "bin/cotime", "doctor", "--cell", "--json", *ask],
                                    capture_output=True, check=False)
            found = lacks(json.loads(result.stdout))
            return (result.returncode == bool(beginnings) and len(found) == len(beginnings) and
                    all(map(str.startswith, found, beginnings)))

        wait_for(does, 20, beginnings or "healthy cell")

    on_host, in_guest = ("--regions", host.regions), ("--clock", host.clock("press"))
    host.flags = ["--steering-limit-ppm", 1, "--may-change-epoch"]
    ptp4l = host.follow_grandmaster("north")
    run_on("tai")
    comes_to_lack(on_host)
    comes_to_lack(in_guest)
    astray = run_on("reference")
    comes_to_lack(in_guest, f"`cotime run` (process {astray.pid}) has no --timescale tai")
    host.kill(astray)
    ptp4l.port = LISTENING
    host.kill(host.daemon)
    host.flags[1] = 1000
    host.launch("north", raw_offset=0)
    for side in on_host, in_guest:
        comes_to_lack(side, "TAI is not SYNCED", "the host is not known to follow a source: ptp4l says")


def cause_by_the_doctor(host):
    wait_for(lambda: "last_unplanned_dropout" in host.in_guest("press", "status"), 10, "dropout")
    report = host.in_guest("press", "doctor", expect=1)
    return next(link["detail"] for link in report["links"] if link["link"] == "dropouts")


def test_a_move_that_nobody_marked_is_not_blamed_on_the_reference(plant):
    north = Host(plant, "north", about_now(), raw_offset=3600 * 10**9)
    south = Host(plant, "south", about_now())
    for process in north.daemon, south.daemon, north.agents["press"]:
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    with (north.regions / "guest-press").open("r+b") as region:  # A moved VM finds these in its mapping.
        region.seek(HOSTS_WORDS.start)
        region.write((south.regions / "guest-press").read_bytes()[HOSTS_WORDS])
    north.agents["press"].send_signal(signal.SIGCONT)
    assert "unmarked_pause" in cause_by_the_doctor(north)


def test_another_timescale_on_the_same_host_is_blamed_on_the_reference(plant):
    host = Host(plant, "north", about_now(), raw_offset=3600 * 10**9)
    host.kill(host.daemon)
    host.launch("renamed", raw_offset=0)
    wait_for(lambda: host.in_guest("press", "status")["needs_new_epoch"], 10, "wait for consent")
    assert "reference_broke" in cause_by_the_doctor(host)
