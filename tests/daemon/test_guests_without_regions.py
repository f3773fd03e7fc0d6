"""What the host's audit and metrics say of a guest that runs on without a region that is served."""

import contextlib
import os
import subprocess
import time
import urllib.request

import pytest
from holders import Device, hold
from known_bug import known_bug, the_bug
from lost_regions import (delete_as_the_daemon_watches, good_moment_of_steady, hosts_verdict, mapping,
                          start_daemon_that_cannot_search, verdict_of)
from plant import Plant
from rig import PREFIX, cotime, run, wait_for

DOUBT = "cotime_host_lost_vm"
UUID = "f0e1d2c3-0000-4000-8000-000000000001"


def restart_in_doubt(plant: Plant, vm: Device) -> None:
    delete_as_the_daemon_watches(plant, vm)
    plant.kill(plant.daemon)
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    assert hosts_verdict(plant) == "unknown"


def becomes_good(plant: Plant, patience_s: float) -> None:
    wait_for(lambda: hosts_verdict(plant) == "good", patience_s, "end of the doubt")


def test_the_doubt_ends_with_the_vm_once_root_asks_for_the_status(plant: Plant, press: Device) -> None:
    restart_in_doubt(plant, press)
    press.file.close()
    plant.on_host("status")
    becomes_good(plant, 30)


def test_the_doubt_ends_with_a_vm_that_libvirt_launched(plant: Plant, press: Device) -> None:
    def hook(step: str) -> None:
        run(PREFIX / "bin/cotime", "hook", "--daemon", os.getpid(), "--root", plant.folder, step, input=xml)

    xml = (f"<domain type='kvm'><name>lathe</name><uuid>{UUID}</uuid><vcpu>1</vcpu>"
           "<memory unit='MiB'>512</memory><cpu mode='host-passthrough'/><devices/></domain>")
    xml = run(PREFIX / "bin/cotime", "attach", "--xml", "-", "--tsc-hz", 2 * 10**9, "--carrier", "ivshmem",
              "--regions", plant.regions, input=xml).stdout
    press.file.close()
    plant.on_host("provision", "press", "--remove")
    hook("prepare")
    region = plant.regions / "guest-lathe"
    qemu = hold(plant, 0, mapping(region))
    hook("started")
    plant.kill(plant.daemon)
    region.unlink()
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    assert hosts_verdict(plant) == "unknown"
    plant.kill(qemu)
    hook("release")
    becomes_good(plant, 30)


@known_bug("ended-vm-keeps-its-host-unknown")
def test_the_doubt_ends_with_any_other_vm(plant: Plant, press: Device) -> None:
    restart_in_doubt(plant, press)
    press.file.close()
    ended = False
    with contextlib.suppress(AssertionError):
        becomes_good(plant, 12)  # The daemon asks again every 5 s.
        ended = True
    assert ended or hosts_verdict(plant) == "unknown"
    plant.on_host("status")
    becomes_good(plant, 30)
    with the_bug():
        assert ended


@pytest.mark.parametrize("as_root", [True, False])
def test_a_vm_whose_region_was_deleted_stays_in_the_metrics_through_a_restart(plant: Plant, press: Device,
                                                                              as_root: bool) -> None:
    def scrape() -> str:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://{address}/metrics", timeout=20) as reply:
            return str(reply.read().decode())
        return ""

    holder = hold(plant, 0, mapping(press.path))
    delete_as_the_daemon_watches(plant, press)
    plant.kill(plant.daemon)
    address = plant.free_address()
    plant.start_daemon(address) if as_root else start_daemon_that_cannot_search(plant, address)
    # Only root can learn the VM's name.
    series = 'guest="press"' if as_root else f"\n{DOUBT} 1\n"
    wait_for(lambda: series in scrape(), 30, "series of the VM")
    plant.kill(holder)
    press.file.close()
    plant.on_host("status")
    wait_for(lambda: f"\n{DOUBT} 0\n" in (text := scrape()) and series not in text, 30, "end of the series")


@known_bug("host-is-good-beside-a-vm-with-no-region")
def test_no_host_is_good_while_an_application_outlives_its_region(plant: Plant, press: Device) -> None:
    press.file.close()
    plant.on_host("provision", "press", "--remove")
    plant.boot("lathe")
    hold(plant, 0, mapping(plant.regions / "guest-lathe"))
    wait_for((plant.folder / "host/events/guest-lathe/watched").exists, 20, "record")
    plant.kill(plant.daemon)
    plant.kill(plant.agents["lathe"])
    (plant.regions / "guest-lathe").unlink()
    start_daemon_that_cannot_search(plant)
    plant.boot("steady")
    wait_for(lambda: "guest_missing" in str(plant.hosts_log("lathe")), 20, "line")
    moment = good_moment_of_steady(plant)
    assert verdict_of(plant, moment, "lathe") == "unknown"
    verdict = verdict_of(plant, moment)
    with the_bug():
        assert verdict != "good"


@pytest.mark.parametrize("changes", [1, 2])
def test_no_host_is_good_while_a_guest_is_left_in_an_earlier_folder_of_regions(plant: Plant, press: Device,
                                                                               changes: int) -> None:
    first, note = plant.regions, plant.folder / "host/last-regions"
    for change in range(changes):
        wait_for(lambda: note.exists() and f"{plant.regions}\n" in note.read_text(), 20, "note of the folder")
        plant.kill(plant.daemon)
        plant.regions = first / f"other{change}"
        plant.start_daemon()
    plant.boot("steady")
    deadline = time.monotonic() + 20  # The daemon takes some seconds to find a guest gone.
    while time.monotonic() < deadline:  # A search that has seen every process ends any other doubt.
        subprocess.run([PREFIX / "bin/cotime", "mark", "--all", "--regions", plant.regions], check=False)
        time.sleep(1)
        assert hosts_verdict(plant) != "good"
    assert "press" in (plant.regions / "without-region").read_text()
    assert "the earlier folder" in cotime("doctor", "--regions", plant.regions, expect=1).stdout
    press.file.close()
    cotime("provision", "press", "--remove", "--regions", first)
    becomes_good(plant, 30)
