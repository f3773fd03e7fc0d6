"""The last release's programs and this one's, as processes, replaced in turn under running applications."""

import json
import os
import signal
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from image import PACKAGE_NAMES
from releases import RELEASES, assert_same_timescale, assert_undisturbed, needs_old_packages
from rig import LIBRARIES, Witness, extract_packages, run, wait_for
from stolen_time import StolenTime, require_quiet_machine

pytestmark = needs_old_packages

GUESTS = {"press": "auto", "lathe": "own"}  # Their oscillators.
HOST_FIRST = ["host", *GUESTS]
GUESTS_FIRST = [*GUESTS, "host"]
CORES = os.sched_getaffinity(0)
SETTLE_S = 1.5  # A guest rides out an outage after a second of exchanges.


@pytest.fixture(scope="module")
def roots(tmp_path_factory):
    return {release: extract_packages(tmp_path_factory.mktemp(release), *PACKAGE_NAMES, packages=packages)
            for release, packages in RELEASES.items()}


class MixedPlant:
    """Each guest runs an application for each release that it has had. None is ever restarted."""

    def __init__(self, roots, start, regions, folder, release):
        self.roots, self.start, self.regions, self.folder = roots, start, regions, folder
        self.releases = {}
        self.programs = {}
        self.applications = {}
        self.last = {}
        for machine in HOST_FIRST:
            self.install(machine, release)

    def environment(self, release):
        return {"LD_LIBRARY_PATH": f"{self.roots[release]}/{LIBRARIES}"}

    def clock(self, guest):
        return self.folder / f"{guest}.clock"

    def install(self, machine, release):
        """As the packages do: the program is stopped, and the other release's is started."""
        if machine in self.programs:
            self.programs[machine].terminate()
            assert self.programs[machine].wait(5) == 0
        program, *own = (["cotime-host", "--metrics", "off"] if machine == "host" else
                         ["cotime-guest", "--name", machine, "--clock", self.clock(machine),
                          "--oscillator", GUESTS[machine]])
        self.releases[machine] = release
        self.programs[machine] = self.start(
            [self.roots[release] / "usr/bin" / program, "--regions", self.regions, "--state",
             self.folder / machine, *own], env=self.environment(release))
        time.sleep(SETTLE_S)
        assert self.programs[machine].poll() is None
        if machine != "host" and (machine, release) not in self.applications:
            self.start_application(machine, release)

    def start_application(self, guest, release):
        application = Witness(lambda *command, **options: self.start(*command, **options,
                                                                     env=self.environment(release)),
                              "local", self.clock(guest))
        assert str(self.roots[release]) in Path(f"/proc/{application.process.pid}/maps").read_text()
        self.applications[guest, release] = application
        self.await_synced(guest, release)

    def await_synced(self, *application):
        def is_synced():
            tally = self.last[application] = self.applications[application].watch(0.1)
            return tally["synced"] == tally["readings"] > 0

        wait_for(is_synced, 3, f"SYNCED for {application} in {self.releases}")

    def cotime(self, machine, *arguments):
        """That machine's own release of the tool."""
        place = ["--regions", self.regions] if machine == "host" else ["--clock", self.clock(machine)]
        release = self.releases[machine]
        return json.loads(run(self.roots[release] / "usr/bin/cotime", *arguments, *place, "--json",
                              env=self.environment(release), timeout=30).stdout)

    def pause(self, guest):
        """A marked one. Every application of that guest must see it, and come back in its epoch."""
        self.programs[guest].send_signal(signal.SIGSTOP)
        os.waitpid(self.programs[guest].pid, os.WUNTRACED)
        self.cotime("host", "mark", guest)
        own = [application for application in self.applications if application[0] == guest]
        before = dict(self.last)
        for application in own:
            assert self.applications[application].watch(0.05)["bounded"] == 0, (application, self.releases)
        self.programs[guest].send_signal(signal.SIGCONT)
        for application in own:
            self.await_synced(*application)
            assert self.last[application]["epoch"] == before[application]["epoch"]
            assert self.last[application]["disruptions"] > before[application]["disruptions"]

    def events(self, machine):
        return self.cotime(machine, "events", "--last", 0)


@pytest.mark.parametrize("first, then", [("old", "new"), ("new", "old")])
@pytest.mark.parametrize("there, back", [(HOST_FIRST, HOST_FIRST), (GUESTS_FIRST, GUESTS_FIRST),
                                         (HOST_FIRST, GUESTS_FIRST), (GUESTS_FIRST, HOST_FIRST)],
                         ids=["host_host", "guests_guests", "host_guests", "guests_host"])
def test_no_application_notices_a_change_of_release(first, then, there, back, roots, start, regions, shared):
    plant = MixedPlant(roots, start, regions, shared, first)
    for release, order in ((then, there), (first, back)):
        for machine in order:
            with StolenTime(CORES) as stolen:
                plant.install(machine, release)
            for name, application in plant.applications.items():
                tally = application.tally()
                step = f"{name} in {plant.releases}"
                assert_same_timescale(tally, plant.last[name], step)
                if tally["synced"] < tally["readings"]:
                    require_quiet_machine(stolen.frozen_s())
                assert_undisturbed(tally, plant.last[name], step)
            rows = plant.cotime("host", "status")["guests"]
            assert {row["name"]: row["status"] for row in rows} == dict.fromkeys(GUESTS, "SYNCED")
            assert all(row["dropouts"] == 0 for row in rows)
            # SYNCED could be coming from the margin alone.
            assert all(row["since_last_sample_ns"] < 0.5e9 for row in rows), plant.releases


@pytest.mark.parametrize("first, then", [("old", "new"), ("new", "old")])
@pytest.mark.parametrize("order", [HOST_FIRST, GUESTS_FIRST], ids=["host", "guests"])
def test_every_mix_sees_a_pause_and_keeps_what_was_stored(first, then, order, roots, start, regions, shared):
    def fields(record):
        return [record[key] for key in ("version", "frequency_ppb", "asymmetry_ns")]

    plant = MixedPlant(roots, start, regions, shared, first)
    for release in (then, first):
        for machine in order:
            for guest in GUESTS:
                plant.pause(guest)
            time.sleep(2.5)  # The logs are flushed, and there is evidence to save.
            status = plant.cotime("press", "status")
            assert (status["uses_stated_rate"], status["contradictions"]) == (True, 0)
            saved = {guest: plant.cotime(guest, "calibration", "save") for guest in GUESTS}
            logged = plant.events(machine)
            assert logged

            plant.install(machine, release)
            for was, found in zip(logged, plant.events(machine)[:len(logged)], strict=True):
                assert all(found[key] == was[key] for key in was.keys() & found.keys()), (was, found)
                assert release == "old" or was.keys() <= found.keys()
            for guest in GUESTS:
                shown = plant.cotime(guest, "calibration", "show")
                assert fields(shown) == fields(saved[guest]) or shown["version"] > saved[guest]["version"]
                assert shown["notes"] == [], "a copy needed the other"
                assert machine != guest or shown["started_from"] >= saved[guest]["version"]


@pytest.mark.parametrize("first, then", [("old", "new"), ("new", "old")])
def test_a_standby_serves_until_the_other_releases_can(first, then, roots, start, regions, shared):
    """In the packages' order. Each absence of the daemon lasts twice the margin of an own oscillator."""
    def start_standby(release):
        standby = start([roots[release] / "usr/bin/cotime-host", "--standby", "--regions", regions],
                        env=plant.environment(release), stderr=subprocess.PIPE)
        assert any(b"standing by for 2 guests" in line for line in standby.stderr)
        return standby

    def replace_daemon():
        plant.programs.pop("host").kill()
        time.sleep(3)
        plant.install("host", then)

    plant = MixedPlant(roots, start, regions, shared, first)
    standby = start_standby(first)
    with StolenTime(CORES) as stolen:
        replace_daemon()
        replace_daemon()  # The first release's standby has now been briefed by the other's daemon.
        standby.terminate()
        standby.wait(5)
        start_standby(then)
        replace_daemon()
    for name, application in plant.applications.items():
        tally = application.tally()
        if tally["synced"] < tally["readings"]:
            require_quiet_machine(stolen.frozen_s())
        assert_undisturbed(tally, plant.last[name], name)


def test_a_guest_of_the_last_release_is_called_good_only_with_grounds(roots, start, regions, shared):
    def verdict(moment=None):
        moment = moment or datetime.now(UTC).isoformat()
        command = [roots["new"] / "usr/bin/cotime", "audit", "press", "--state", shared / "host", "--json",
                   "--since", moment, "--until", moment]
        result = subprocess.run(command, env=plant.environment("new"), stdout=subprocess.PIPE, check=False)
        return json.loads(result.stdout)["guests"][0]["stretches"][0]["verdict"]

    plant = MixedPlant(roots, start, regions, shared, "old")
    plant.install("host", "new")
    wait_for(lambda: verdict() == "good", 30, "good moment")
    plant.programs["press"].kill()
    plant.programs.pop("press").wait()
    os.truncate(plant.clock("press"), 0)
    application = plant.applications.pop(("press", "old"))
    assert application.watch(0.05)["synced"] == 0
    without_a_page = datetime.now(UTC).isoformat()
    application.process.kill()
    plant.install("press", "old")
    wait_for(lambda: verdict() == "good", 30, "record of its next SYNCED")
    assert verdict(without_a_page) != "good"
