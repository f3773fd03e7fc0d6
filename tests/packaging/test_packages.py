"""The Debian packages that scripts/package has built, unpacked away from the checkout."""

import json
import os
import re
import shutil

import pytest

from rig import LIBRARIES, PACKAGES, SOURCE, agent_command, extract_packages, run, unpack, wait_for

APPLICATION = """
#include <cotime.h>
#include <stdio.h>

int main(void) {
  cotime_clock *clock;
  if (cotime_open(NULL, &clock) != 0) return 1;
  printf("status %d", cotime_now(clock).status);
  cotime_close(clock);
}
"""
PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(application C)
{}
add_executable(application application.c)
target_link_libraries(application PRIVATE cotime::cotime)
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return extract_packages(tmp_path_factory.mktemp("root"), "cotime-host", "cotime-guest", "cotime-tools",
                            "cotime-sim", "libcotime0", "libcotime-dev", "python3-cotime")


@pytest.fixture
def installed(root):
    """The environment in which the unpacked packages behave as installed ones."""
    return {"PATH": f"{root}/usr/bin:{os.defpath}", "LD_LIBRARY_PATH": f"{root}/{LIBRARIES}",
            "PKG_CONFIG_PATH": f"{root}/{LIBRARIES}/pkgconfig", "CMAKE_PREFIX_PATH": f"{root}/usr"}


@pytest.fixture
def check_application(regions, start, tmp_path):
    """Runs a built application against an agent that has no daemon, and so is UNSYNCED."""
    (tmp_path / "application.c").write_text(APPLICATION)
    start(agent_command(regions, tmp_path))

    def check(program, environment):
        wait_for((tmp_path / "clock.sock").exists, 10, "agent")
        assert run(program, env={**environment, "COTIME_CLOCK": tmp_path / "clock"}).stdout == "status 0"

    return check


def build_with_cmake(folder, finding_cotime, environment):
    (folder / "CMakeLists.txt").write_text(PROJECT.format(finding_cotime))
    run("cmake", "-S", folder, "-B", folder / "build", "-G", "Ninja", env=environment)
    run("cmake", "--build", folder / "build", env=environment)
    return folder / "build/application"


def test_lintian_finds_nothing():
    run("lintian", "--fail-on", "error,warning", *PACKAGES.glob("*.changes"))


def test_no_package_owns_a_file_of_settings(root):
    """dpkg would stop and ask about one that both the user and a release have changed."""
    assert {entry.name: [*entry.iterdir()] for entry in (root / "etc/cotime").iterdir()} \
        == {"guest.conf.d": [], "host.conf.d": []}


def test_the_standbys_service_differs_from_the_daemons_only_by_its_flag_and_in_having_no_state_folder(root):
    def settings(unit):
        section = re.search(r"\[Service\](.*)\[Install\]", unit.read_text(), re.DOTALL)[1]
        return [line for line in section.splitlines() if line and not line.startswith("#")]

    daemon, standby = (settings(root / f"lib/systemd/system/cotime-{name}.service")
                       for name in ("host", "standby"))
    assert "ProtectSystem=strict" in standby
    assert [line.removesuffix(" --standby") for line in standby] == [
        line for line in daemon if "state" not in line.lower()]


def test_needrestart_leaves_the_standby_running_while_it_restarts_the_daemon(root):
    """Its own settings come first, and read the package's. The rule is then that of its main program."""
    settings = (unpack("needrestart") / "etc/needrestart/needrestart.conf").read_text()
    program = settings.replace("/etc/needrestart/conf.d", f"{root}/etc/needrestart/conf.d") + """
        for my $unit (@ARGV) {
            my $restarts = 1;
            $unit =~ /$_/ and $restarts = $nrconf{override_rc}{$_} for keys %{$nrconf{override_rc}};
            print "$unit " if $restarts;
        }"""
    units = [f"cotime-{name}.service" for name in ("host", "standby")]
    assert run("perl", "-", *units, input=program).stdout.split() == units[:1]


def test_the_demo_runs(root, installed, tmp_path):
    run("cotime", "sim", root / "usr/share/cotime/scenarios/demo.toml", "--out", tmp_path / "out",
        env=installed, cwd=tmp_path)
    assert json.loads((tmp_path / "out/report.json").read_text())


def test_an_application_builds_with_pkg_config(installed, check_application, tmp_path):
    run("sh", "-c", "cc application.c $(pkg-config --cflags --libs cotime)", env=installed, cwd=tmp_path)
    check_application(tmp_path / "a.out", installed)


def test_an_application_builds_with_find_package(installed, check_application, tmp_path):
    check_application(build_with_cmake(tmp_path, "find_package(cotime 0.1 REQUIRED)", installed), installed)


def test_an_application_builds_with_fetch_content(check_application, tmp_path):
    repository = tmp_path / "cotime"
    shutil.copytree(SOURCE, repository, symlinks=True, ignore=shutil.ignore_patterns(".*", "build*"))
    environment = {"PATH": os.defpath}
    run("sh", "-c", "git init -qb main && git add . && git -c user.name=t -c user.email=t@t commit -qm t",
        cwd=repository, env=environment)
    fetching = ("include(FetchContent)\n"
                f"FetchContent_Declare(cotime GIT_REPOSITORY file://{repository} GIT_TAG main)\n"
                "FetchContent_MakeAvailable(cotime)")
    check_application(build_with_cmake(tmp_path, fetching, environment), environment)


def test_the_python_package_reads_the_clock(root, installed, check_application, tmp_path):
    program = tmp_path / "application.py"
    program.write_text("#!/usr/bin/python3\nimport cotime\n"
                       "print('status', int(cotime.Clock().now().status), end='')")
    program.chmod(0o755)
    check_application(program, {**installed, "PYTHONPATH": root / "usr/lib/python3/dist-packages"})


def test_an_unchanged_program_gets_the_packaged_library(root, installed, regions, start, tmp_path):
    start(agent_command(regions, tmp_path))
    wait_for((tmp_path / "clock.sock").exists, 10, "agent")
    result = run("cotime", "run", "--clock", tmp_path / "clock", "--period", "1ms", "cat", "/proc/self/maps",
                 env=installed)
    assert f"{root}/{LIBRARIES}/cotime/libcotime-run.so" in result.stdout
    assert str(tmp_path / "clock") in result.stdout


@pytest.mark.parametrize("role", ["host", "guest"])
def test_every_key_in_the_default_configuration_is_known(role, root, installed, regions, start, tmp_path):
    shipped = (root / f"usr/share/cotime/{role}.toml").read_text()
    configuration = tmp_path / "all.toml"
    configuration.write_text(re.sub(r"^#(?=\w+ = )", "", shipped, flags=re.MULTILINE))
    assert configuration.read_text() != shipped
    own, ready = {"host": (["--metrics", "off"], regions / "ring"),
                  "guest": (["--name", "press", "--clock", tmp_path / "clock"], tmp_path / "clock")}[role]
    program = start([f"cotime-{role}", "--config", configuration, "--regions", regions,
                     "--state", tmp_path / "state", *own], env=installed)
    wait_for(lambda: ready.exists() or program.poll() is not None, 10, "start")
    assert program.poll() is None


@pytest.mark.parametrize("page, words", [
    ("man8/cotime-host.8", r"\-\-metrics"), ("man8/cotime-guest.8", r"\-\-sync\-hz"),
    ("man1/cotime.1", ".SS cotime calibration save")])
def test_manual_pages_have_the_programs_options(root, page, words):
    assert words in run("zcat", root / f"usr/share/man/{page}.gz").stdout
