"""A consent, or a bound in question, while files are lost or the guest's agent changes its release."""

import json
import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest

from ailing_disk import hung, own_mounts  # noqa: F401
from counter_file import CounterFile
from image import PACKAGE_NAMES
from releases import RELEASES, needs_old_packages
from rig import LIBRARIES, PREFIX, extract_packages, run, wait_for

pytestmark = needs_old_packages

SECOND = 10**9


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    """By release: its folder of programs, and their environment."""
    old = extract_packages(tmp_path_factory.mktemp("old"), *PACKAGE_NAMES, packages=RELEASES["old"])
    return {"old": (old / "usr/bin", {"LD_LIBRARY_PATH": old / LIBRARIES}), "new": (PREFIX / "bin", None)}


class Guest:
    def __init__(self, plant, programs, *releases, vouched=True, flags=()):
        self.plant, self.programs, self.agent, self.release = plant, programs, None, None
        plant.start_daemon()
        plant.boot("bystander")
        self.counter = CounterFile(plant.folder / "counter", plant.clock("bystander"))
        self.counter.jump(1000 * SECOND)
        self.counter.flags += flags
        if not vouched:
            self.counter.flags.remove("--pauses-are-marked")
        best = "SYNCED" if vouched else "HOLDOVER"
        for release in releases:
            self.run_agent(release)
            wait_for(lambda: self.status()["status"] == best, 20, best)

    def ask(self, command):
        """With the tool of the agent's own release. Empty if that says nothing."""
        folder, environment = self.programs[self.release]
        asking = [folder / "cotime", command, "--clock", self.plant.clock("press"), "--json"]
        said = subprocess.run(asking, capture_output=True, check=False, env=environment).stdout
        return json.loads(said or "{}")

    def status(self):
        return self.ask("status")

    def await_rounds(self):
        rounds = self.status()["rounds"]
        wait_for(lambda: self.status()["rounds"] > rounds + 4, 20, "rounds")

    def run_agent(self, release):
        plant, (folder, environment) = self.plant, self.programs[release]
        if self.agent:
            plant.kill(self.agent)
        self.agent = plant.start(folder / "cotime-guest", "--regions", plant.regions, "--name", "press",
                                 "--clock", plant.clock("press"), "--state", plant.folder / "press",
                                 *self.counter.flags, env=environment)
        self.release = release
        # With no agent the command answers from the page, which counts no rounds.
        wait_for(lambda: "rounds" in self.status(), 20, "agent")
        self.await_rounds()

    def wait_in_an_outage(self):
        self.counter.jump(1000 * SECOND)
        wait_for(lambda: self.status()["needs_new_epoch"], 20, "wait for a new epoch")
        self.plant.kill(self.plant.daemon)
        wait_for(lambda: self.status()["since_last_sample_ns"] > 1.2 * SECOND, 20, "outage")

    def use_consent_and_wait_again(self):
        self.plant.start_daemon()
        self.plant.wait_until("press", "SYNCED")
        self.wait_in_an_outage()

    def lose_evidence(self):
        """A consent then has to wait for the daemon."""
        self.plant.on_host("mark", "press")
        self.await_rounds()

    def consent(self, release, expect, in_guest=False):
        folder, environment = self.programs[release]
        place = ["--clock", self.plant.clock("press")] if in_guest else ["press", "--regions",
                                                                         self.plant.regions]
        run(folder / "cotime", "new-epoch", *place, env=environment, expect=expect, timeout=60)

    def lose(self, *files):
        self.plant.kill(self.agent)
        self.agent = None
        paths = {"page": self.plant.clock("press"), "ceiling": Path(f"{self.plant.clock('press')}.ceiling"),
                 "region": self.plant.regions / "guest-press"}
        for each in files:
            paths[each].unlink(missing_ok=True)

    def waits_after_a_restart(self):
        self.plant.start_daemon()
        self.run_agent("new")
        wait_for(lambda: (now := self.status())["needs_new_epoch"] or now["status"] == "SYNCED",
                 20, "verdict")
        self.await_rounds()
        return self.status()["needs_new_epoch"]

    def steps_back_when_the_daemon_returns(self):
        self.counter.jump(1000 * SECOND)
        before = self.ask("now")["time_ns"]
        self.plant.start_daemon()
        wait_for(lambda: self.status()["since_last_sample_ns"] < SECOND / 2, 20, "exchange")
        time.sleep(1.5)  # The last release's agent looks for a consent once in 900 ms.
        return self.ask("now")["time_ns"] < before


@pytest.mark.parametrize("release", ["old", "new"])
def test_the_hosts_setting_consents_to_another_timescale_and_to_no_leap(plant, programs, release):
    def serve_as(host, uptime, *flags):
        plant.kill(plant.daemon)
        clocks = {"OTHER_RAW": f"{uptime * SECOND} 0", "LD_PRELOAD": PREFIX / "tests/other-host.so"}
        plant.start_daemon("off", "--identity", host, *flags, env=clocks)

    def still_waits():
        wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
        time.sleep(1)  # The daemon has looked four times.
        return guest.status()["needs_new_epoch"]

    guest = Guest(plant, programs, release)
    serve_as("north", 3600)
    wait_for(lambda: guest.ask("now")["time_ns"] > time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) +
             3000 * SECOND, 20, "later timescale")
    serve_as("south", 0)
    assert still_waits()
    serve_as("south", 0, "--may-change-epoch")
    wait_for(lambda: guest.status()["status"] == "SYNCED", 20, "SYNCED")
    guest.counter.jump(1000 * SECOND)
    assert still_waits()


def test_the_old_agent_uses_this_releases_consent_only_once(plant, programs):
    guest = Guest(plant, programs, "old")
    guest.wait_in_an_outage()
    guest.consent("new", expect=0)
    assert not guest.steps_back_when_the_daemon_returns()


@pytest.mark.parametrize("vouched", [True, False])
def test_an_upgrade_does_not_bring_back_a_consent_that_was_used(plant, programs, vouched):
    guest = Guest(plant, programs, "old", vouched=vouched)
    guest.wait_in_an_outage()
    guest.consent("old", expect=0)
    guest.run_agent("new")
    assert not guest.steps_back_when_the_daemon_returns()


def test_an_upgrade_keeps_the_consent_of_a_guest_that_waits(plant, programs):
    guest = Guest(plant, programs, "old")
    guest.wait_in_an_outage()
    guest.lose_evidence()
    guest.consent("old", expect=3)
    guest.run_agent("new")
    assert guest.steps_back_when_the_daemon_returns()


@pytest.mark.parametrize("in_guest, vouched", [(False, True), (True, True), (False, False), (True, False)])
def test_an_upgrade_keeps_a_consent_whose_need_the_old_agent_could_not_yet_tell(
        plant, programs, in_guest, vouched):
    guest = Guest(plant, programs, "old", vouched=vouched)
    plant.kill(plant.daemon)
    guest.counter.jump(1000 * SECOND)
    guest.await_rounds()
    guest.lose_evidence()
    assert not guest.status()["needs_new_epoch"]
    guest.consent("old", expect=3, in_guest=in_guest)
    guest.run_agent("new")
    assert guest.steps_back_when_the_daemon_returns()


@pytest.mark.parametrize("marker", [None, "dated", "undated"])
def test_an_upgrade_goes_on_from_where_the_old_readers_have_got(plant, programs, marker):
    def write_vmclock(markers):
        with vmclock.open("r+b") as page:
            page.write(struct.pack("<4sIH2xIQ", b"VCLK", 4096, 1, 2 * markers, markers).ljust(4096, b"\0"))

    (vmclock := plant.folder / "vmclock").touch()
    write_vmclock(0)
    guest = Guest(plant, programs, "old", flags=["--vmclock", vmclock])
    plant.kill(plant.daemon)
    guest.lose()
    guest.counter.jump(100 * SECOND)  # Time passes.
    if marker == "dated":
        plant.on_host("mark", "press")
    write_vmclock(int(marker == "undated"))
    before = guest.ask("now")["time_ns"]
    guest.run_agent("new")
    assert 0 <= guest.ask("now")["time_ns"] - before < 50 * SECOND


def with_a_standing_consent(plant, programs):
    guest = Guest(plant, programs, "new")
    guest.wait_in_an_outage()
    guest.lose_evidence()
    guest.consent("new", expect=3, in_guest=True)
    return guest


@pytest.mark.parametrize("together", [True, False])
def test_a_consent_outlasts_the_loss_of_the_page_and_the_region(plant, programs, together):
    guest = with_a_standing_consent(plant, programs)
    if together:
        guest.lose("page", "region")
    else:
        guest.lose("page")
        guest.run_agent("new")
        guest.lose("page", "region")
    assert not guest.waits_after_a_restart()
    guest.wait_in_an_outage()
    guest.lose("page", "region")
    assert guest.waits_after_a_restart(), "it is used only once"


@pytest.mark.parametrize("keep", [shutil.copy, shutil.move], ids=["copied", "moved"])
def test_a_file_that_is_put_back_brings_no_used_consent(plant, programs, keep):
    guest = with_a_standing_consent(plant, programs)
    ceiling, kept = Path(f"{plant.clock('press')}.ceiling"), plant.clock("kept")
    keep(ceiling, kept)
    wait_for(ceiling.exists, 20, "new page")
    plant.start_daemon()
    plant.wait_until("press", "SYNCED")
    guest.wait_in_an_outage()
    guest.lose("page", "region")
    kept.replace(ceiling)
    assert guest.waits_after_a_restart()


@pytest.mark.parametrize("suffix", ["", ".ceiling"], ids=["page", "ceiling"])
def test_a_file_that_is_written_back_brings_no_used_consent(plant, programs, suffix):
    guest = with_a_standing_consent(plant, programs)
    file = Path(f"{plant.clock('press')}{suffix}")
    kept = file.read_bytes()
    guest.use_consent_and_wait_again()
    guest.lose("ceiling" if file == plant.clock("press") else "page", "region")
    file.write_bytes(kept)
    assert guest.waits_after_a_restart()


@pytest.mark.parametrize("lost", [[], ["page", "ceiling"]], ids=["region_alone", "others_lost"])
def test_a_region_that_is_written_back_brings_no_used_consent_of_the_hosts(plant, programs, lost):
    guest = Guest(plant, programs, "new")
    guest.wait_in_an_outage()
    guest.lose_evidence()
    guest.consent("new", expect=3)
    region = plant.regions / "guest-press"
    kept = region.read_bytes()
    guest.use_consent_and_wait_again()
    guest.lose(*lost)
    region.write_bytes(kept)
    if lost:  # The clock starts afresh, but a consent that stood would serve the next leap.
        guest.run_agent("new")
        assert not guest.steps_back_when_the_daemon_returns()
    else:
        assert guest.waits_after_a_restart()


def test_no_used_consent_comes_back_though_the_state_folder_is_lost_too(plant, programs):
    guest = with_a_standing_consent(plant, programs)
    ceiling = Path(f"{plant.clock('press')}.ceiling")
    kept = ceiling.read_bytes()
    guest.use_consent_and_wait_again()
    guest.lose("page", "region")
    shutil.rmtree(plant.folder / "press")
    ceiling.write_bytes(kept)
    assert guest.waits_after_a_restart()


def test_no_used_consent_comes_back_with_a_region_that_no_agent_had_read(plant, programs):
    guest = Guest(plant, programs, "new")
    guest.wait_in_an_outage()
    guest.lose_evidence()
    guest.lose()
    guest.consent("new", expect=3)
    region = plant.regions / "guest-press"
    kept = region.read_bytes()
    guest.run_agent("new")
    guest.use_consent_and_wait_again()
    guest.lose()
    region.write_bytes(kept)
    waits = guest.waits_after_a_restart()
    assert waits


def test_an_upgrade_ends_a_consent_that_the_old_agent_used_just_before_it_died(plant, programs):
    guest = Guest(plant, programs, "old")
    guest.counter.jump(1000 * SECOND)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    guest.consent("old", expect=0)
    guest.run_agent("new")
    plant.kill(plant.daemon)
    assert not guest.steps_back_when_the_daemon_returns()


@pytest.mark.parametrize("lost", [[], ["region"]], ids=["region_kept", "region_lost"])
def test_an_upgrade_sets_no_clock_back(plant, programs, lost):
    guest = Guest(plant, programs, "old")
    guest.wait_in_an_outage()
    guest.lose(*lost)
    assert guest.waits_after_a_restart()


@pytest.mark.parametrize("lost", [["page"], ["page", "region"]], ids="_and_".join)
def test_an_upgrade_after_a_lost_page_sets_no_clock_back(plant, programs, lost):
    guest = Guest(plant, programs, "old")
    guest.wait_in_an_outage()
    guest.lose(*lost)
    assert guest.waits_after_a_restart()
    guest.consent("new", expect=0)
    guest.lose("page")
    assert not guest.waits_after_a_restart(), "the old clock holds up only the one that follows it"


@pytest.mark.usefixtures("own_mounts")
def test_an_upgrade_beside_a_state_disk_that_hangs_sets_no_clock_back(plant, programs):
    guest = Guest(plant, programs, "old")
    guest.wait_in_an_outage()
    guest.lose("page", "region")
    with hung(plant.folder / "press"):
        waits = guest.waits_after_a_restart()
    assert waits


def test_an_upgrade_keeps_a_consent_that_was_given_in_the_guest(plant, programs):
    guest = Guest(plant, programs, "old")
    guest.wait_in_an_outage()
    guest.lose_evidence()
    guest.consent("old", expect=3, in_guest=True)
    assert not guest.waits_after_a_restart()


def test_an_upgrade_after_a_lost_page_holds_no_sound_clock_up(plant, programs):
    guest = Guest(plant, programs, "old")
    plant.kill(plant.daemon)
    guest.lose("page")
    assert not guest.waits_after_a_restart()


@pytest.mark.parametrize("cut", [False, True], ids=["deleted", "cut"])
def test_a_consent_from_the_host_outlasts_a_region_that_no_agent_has_read(plant, programs, cut):
    guest = Guest(plant, programs, "new")
    guest.wait_in_an_outage()
    guest.agent.send_signal(signal.SIGSTOP)
    os.waitpid(guest.agent.pid, os.WUNTRACED)
    guest.consent("new", expect=3)
    if cut:
        guest.lose()
        (plant.regions / "guest-press").write_bytes(b"")
    else:
        guest.lose("region")
    assert not guest.waits_after_a_restart()


@pytest.mark.usefixtures("own_mounts")
def test_a_consent_outlasts_a_lost_page_beside_a_state_disk_that_hangs(plant, programs):
    guest = with_a_standing_consent(plant, programs)
    guest.lose("page")
    with hung(plant.folder / "press"):
        waits = guest.waits_after_a_restart()
    assert not waits
