"""What the daemon makes of the real chronyd's answers."""

import json
import re
import time

import pytest
from rig import LIBRARIES, PREFIX, SOURCE, run, unpack, wait_for
from time_daemons import Site, send_sample


@pytest.mark.parametrize("ahead_s", [0.05, -0.05])
def test_the_offset_includes_what_is_left_to_slew(plant, ahead_s):
    """This chronyd steers nothing, so all of the offset stays, while its measurements fall to 0."""
    site, path, offsets = Site(plant), plant.folder / "samples", []
    site.chronyd(f"refclock SOCK {path} poll -2 filter 1 delay 0.1")
    site.daemon()

    def has_followed_for_a_while():
        send_sample(path, ahead_s)
        if (source := site.source()).get("state") == "following":
            offsets.append((time.monotonic(), source["offset_ns"]))
        return offsets and offsets[-1][0] > offsets[0][0] + 2

    wait_for(has_followed_for_a_while, 40, "chronyd's choice")
    assert all(offset == pytest.approx(ahead_s * 1e9, rel=0.02) for _, offset in offsets), offsets


@pytest.fixture
def hardened(plant):
    """A site whose chronyd has no command port, and the path at which that takes samples."""
    site, path = Site(plant), plant.folder / "samples"
    run(*site.inside, "mkdir", "-m", "700", "/run/chrony")
    site.chronyd(f"refclock SOCK {path} poll -2 filter 1 delay 0.1", "cmdport 0",
                 socket="/run/chrony/chronyd.sock")
    return site, path


def test_a_chronyd_with_no_command_port_is_asked_at_its_socket(hardened):
    def follows():
        send_sample(path, 0)
        clock = site.host_clock()
        return clock.get("source", {}).get("state") == "following" and clock

    site, path = hardened
    site.daemon()
    clock = wait_for(follows, 40, "chronyd's choice")
    assert clock["quality"].keys() == {"unproved_error_ns"}, "a stratum is no grandmaster's class"
    assert 49_000_000 <= clock["quality"]["unproved_error_ns"] < 10**9, "it has half of the delay"
    assert site.wait_for("lost")["program"] == "chronyd"


def test_a_chronyd_that_cannot_be_asked_is_a_warning_that_names_cmdport_until_its_deputy_runs(hardened):
    site, _ = hardened
    run(*site.inside, "timeout", 40, "sh", "-c", "until [ -S /run/chrony/chronyd.sock ]; do sleep 0.1; done")
    run(*site.inside, "chmod", "0", "/run/chrony")
    site.daemon(privileged=False)
    assert site.wait_for("unreachable")["program"] == "chronyd"
    link = site.doctors_word()
    assert link["health"] == "warning" and "cmdport" in link["fix"]
    site.deputy("/run/cotime-source-chronyd")
    assert site.wait_for("lost")["program"] == "chronyd"


def test_the_doctor_finds_debians_chronyd_too_harsh_for_a_cell_and_the_manuals_gentle(plant):
    def cell_with(settings):
        (plant.folder / "chrony.conf").write_text(settings)
        report = run(PREFIX / "bin/cotime", "doctor", "--cell", "--json", "--regions", plant.regions,
                     expect=1, env={"PATH": plant.folder, "LD_LIBRARY_PATH": chrony / LIBRARIES})
        return [link["detail"] for link in json.loads(report.stdout)["links"]
                if link["link"] == "cell" and link["health"] == "BROKEN"]

    site, chrony = Site(plant), unpack("chrony")
    (plant.folder / "chronyd").write_text(
        f'#!/bin/sh\nexec {chrony}/usr/sbin/chronyd -f {plant.folder}/chrony.conf "$@"\n')
    (plant.folder / "chronyd").chmod(0o755)
    page = (SOURCE / "docs/guide/cell.md").read_text()
    files = dict(re.findall(r"cat > (\S+) <<'END'\n(.*?)END", page, re.DOTALL))  # The hosts' come last.
    (plant.folder / "cell.toml").write_text(files["/etc/cotime/host.conf.d/cell.toml"])
    site.chronyd()
    site.daemon("--config", plant.folder / "cell.toml")
    site.wait_for("lost")
    assert "chronyd's maxslewrate of 83333.3 ppm is too high" in cell_with("makestep 1 3\n")
    # This machine's kernel may lack the rest.
    assert not re.search("chronyd|not set|serves", " ".join(cell_with(files["/etc/chrony/chrony.conf"])))
