"""The grandmaster's quality, under the real timemaster and under linuxptp 4's hardening."""

import signal
import time

import pytest
from known_bug import known_bug, the_bug
from rig import PREFIX, run, wait_for
from time_daemons import Site

SYNCHRONIZED_KERNEL = {"LD_PRELOAD": str(PREFIX / "tests/other-host.so")}
WITHIN_100_NS = "--clockAccuracy=0x21"


@pytest.mark.parametrize("linuxptp, chrony_directives", [(3, ()), (4, ("cmdport 0",))])
def test_under_timemaster_the_grandmaster_is_that_of_the_domain_which_chronyd_follows(plant, linuxptp,
                                                                                      chrony_directives):
    site = Site(plant, linuxptp)
    (idle, _), (near, far) = site.cable(), site.cable()
    master = site.grandmaster(far, "--domainNumber=1", WITHIN_100_NS)
    site.timemaster([idle, near], *chrony_directives)
    site.daemon()
    clock = site.wait_for_grandmaster()
    assert (clock["source"]["program"], clock["source"]["clock_class"]) == ("chronyd", 1)
    quality = clock["quality"]
    assert (quality["clock_class"], quality["clock_accuracy"], quality["accuracy_ns"]) == (6, 0x21, 100)
    wait_for(lambda: 0 < site.host_clock()["quality"]["unproved_error_ns"] < 10**9, 40, "an estimate")
    plant.kill(master)
    site.wait_for("lost")
    wait_for(lambda: site.host_clock()["quality"] == {"unproved_error_ns": 2**63 - 1}, 40, "end of it")


def test_the_deputy_asks_the_ptp4l_of_a_timemaster_that_has_no_read_only_socket(plant):
    site = Site(plant)
    (idle, _), (near, far) = site.cable(), site.cable()
    site.grandmaster(far, "--domainNumber=1", WITHIN_100_NS)
    site.timemaster([idle, near])
    deputy = plant.folder / "deputy"
    site.daemon(privileged=False, COTIME_SOURCE_DEPUTY=str(deputy))
    site.wait_for_grandmaster()
    run(*site.inside, "chmod", "0", "/run/timemaster/ptp4l.1.socket")
    assert site.wait_for("unreachable")["program"] == "ptp4l"
    assert site.doctors_word()["health"] == "warning"
    site.deputy(deputy)
    assert site.wait_for_grandmaster()["quality"]["accuracy_ns"] == 100


@known_bug("hung-deputy-silences-the-source")
def test_a_hung_deputy_does_not_change_the_answer(plant):
    site = Site(plant)
    site.grandmaster(far := site.cable()[1])
    run(*site.inside, "timeout", 40, "sh", "-c",
        f"until [ -S /run/grandmaster-{far} ]; do sleep 0.1; done; sleep 1;"
        f"chmod 0 /run/grandmaster-{far}; ln -s grandmaster-{far} /run/ptp4l")
    deputy = site.deputy("/run/cotime-source")
    site.daemon(privileged=False)
    site.wait_for("following")
    deputy.send_signal(signal.SIGSTOP)
    time.sleep(5)  # Its last answer lasts for 4 s.
    with the_bug():
        assert site.source()["state"] == "following"


@pytest.mark.parametrize("folder", ["/run", "/run/ptp"])
def test_a_ptp4l_whose_socket_is_closed_to_all_is_asked_at_its_read_only_one(plant, folder):
    site = Site(plant, linuxptp=4)
    run(*site.inside, "mkdir", "-p", folder)
    site.ptp4l(site.cable()[0], "--clockClass=7", "--clockIdentity=020000.fffe.000007",
               "--clockAccuracy=0x22", "--uds_file_mode=0", f"--uds_ro_address={folder}/ptp4lro",
               socket=f"{folder}/ptp4l")
    site.daemon(privileged=False, **SYNCHRONIZED_KERNEL)
    quality = site.wait_for_grandmaster("020000.fffe.000007")["quality"]
    assert (quality["clock_class"], quality["accuracy_ns"]) == (7, 250)


def test_a_ptp4l_with_both_sockets_closed_is_a_warning(plant):
    site = Site(plant, linuxptp=4)
    site.ptp4l(site.cable()[0], "--uds_file_mode=0", "--uds_ro_file_mode=0")
    run(*site.inside, "timeout", 40, "sh", "-c",
        "until [ \"$(stat -c %a /run/ptp4lro)\" = 0 ]; do sleep 0.1; done")
    site.daemon(privileged=False)
    assert site.wait_for("unreachable")["program"] == "ptp4l"
    link = site.doctors_word()
    assert link["health"] == "warning" and "uds_ro_address" in link["fix"]


def test_a_time_daemon_that_only_the_kernel_knows_of_is_a_warning(plant):
    site, error = Site(plant), plant.folder / "maxerror"
    error.write_text("16000000")  # As on a host with no time daemon.
    site.daemon(**SYNCHRONIZED_KERNEL, OTHER_MAXERROR=str(error))
    wait_for(site.source, 40, "the daemon")
    site.wait_for("unknown")
    error.write_text("250")
    assert site.wait_for("unreachable")["program"] == "none"
    link = site.doctors_word()
    assert link["health"] == "warning" and "time_source" in link["fix"]
    error.write_text("16000000")  # It has died, or has lost its server.
    wait_for(lambda: site.host_clock().get("synchronized") is False, 40, "the kernel's word to run out")
    assert site.source()["state"] == "unreachable"
