"""The packages refuse an unsafe upgrade. The real dpkg unpacks them into a folder, as if a machine."""

import os
import subprocess

import pytest

from rig import PACKAGES, run

NAMES = ("cotime-guest", "cotime-host", "cotime-sim", "cotime-tools", "libcotime-dev", "libcotime0",
         "python3-cotime")


class Machine:
    def __init__(self, folder):
        self.folder, self.root = folder, folder / "root"
        (self.root / "var/lib/dpkg").mkdir(parents=True)

    def dpkg(self, *arguments):
        return subprocess.run(["dpkg", f"--root={self.root}", f"--log={self.folder}/log", "--force-not-root",
                               "--force-script-chrootless", "--force-depends", *arguments],
                              capture_output=True, text=True, env={"PATH": f"/usr/sbin:{os.defpath}"})

    def unpack(self):
        return self.dpkg("--unpack", *(file for name in NAMES for file in PACKAGES.glob(f"{name}_*.deb")))

    def install_stand_in(self, name, version):
        """It has one file, which is a conffile."""
        tree = self.folder / name
        for file, text in {"DEBIAN/control": f"Package: {name}\nVersion: {version}\nArchitecture: amd64\n",
                           "DEBIAN/conffiles": f"/etc/{name}\n", f"etc/{name}": ""}.items():
            (tree / file).parent.mkdir(parents=True, exist_ok=True)
            (tree / file).write_text(text)
        (tree / "DEBIAN").chmod(0o755)
        run("dpkg-deb", "--build", tree)
        assert self.dpkg("--install", f"{tree}.deb").returncode == 0

    def versions(self):
        return set(run("dpkg-query", f"--root={self.root}", "-Wf", "${Version}\n").stdout.split())

    def files(self):
        return {file: file.read_bytes() for file in self.root.rglob("*")
                if file.is_file() and not file.is_relative_to(self.root / "var/lib/dpkg")}

    def assert_refuses(self, advice):
        before = self.versions(), self.files()
        result = self.unpack()
        assert result.returncode == 1 and result.stderr.count(advice) == len(NAMES), result.stderr
        assert (self.versions(), self.files()) == before

    def assert_accepts(self):
        result = self.unpack()
        assert result.returncode == 0, result.stderr
        assert len(self.versions()) == 1 and (self.root / "usr/bin/cotime").exists()


@pytest.fixture
def machine(tmp_path):
    return Machine(tmp_path)


@pytest.mark.parametrize("version", ["0.3.0", "0.6.0", "0.7.0"])
def test_every_package_refuses_an_earlier_release(machine, version):
    for name in NAMES:
        machine.install_stand_in(name, version)
    machine.assert_refuses("Upgrade every cotime package to 0.8.0 first")


@pytest.mark.parametrize("name", NAMES)
def test_one_earlier_package_is_enough_until_it_is_removed(machine, name):
    machine.install_stand_in(name, "0.7.0")
    machine.assert_refuses(f"{name} is at 0.7.0")
    assert machine.dpkg("--remove", name).returncode == 0
    machine.assert_accepts()


def test_the_last_release_is_upgraded(machine):
    for name in NAMES:
        machine.install_stand_in(name, "0.8.0")
    machine.assert_accepts()


def test_a_machine_with_no_cotime_takes_the_packages(machine):
    machine.assert_accepts()
