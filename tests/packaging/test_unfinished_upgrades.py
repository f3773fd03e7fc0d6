"""Upgrades from 0.5.0 that these packages find half done."""

import pytest

from known_bug import known_bug, the_bug
from releases import RELEASES
from rig import LIBRARIES
from test_guide_steps import (CONFIGURE_AFTER_0_6_0, PACKAGES, await_bound, reboot,  # noqa: F401
                              releases_that_applications_get, vm)
from test_last_release import LAST, pytestmark  # noqa: F401
from test_release_upgrade import image_with_dpkg, install


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return image_with_dpkg(tmp_path_factory.mktemp("image"), PACKAGES, releases=RELEASES | {"last": LAST})


@known_bug("full-path-misses-the-kept-release")
def test_every_application_gets_the_kept_release_if_0_6_0_began(vm):  # noqa: F811
    install(vm, "old")
    await_bound(vm)
    by_full_path = f"LD_PRELOAD=/{LIBRARIES}/libcotime.so.0 python3 /etc/application.py 2>&1"
    assert vm.sh(by_full_path).split()[-1] == "old"
    install(vm, "last")
    install(vm, "new")
    assert releases_that_applications_get(vm) == {"old"}
    said, status = vm.attempt(by_full_path)
    assert status == 0 or "another layout version" in said
    with the_bug():
        assert status == 0


def test_and_if_a_reboot_came_after_the_tool_and_the_python_module(vm):  # noqa: F811
    install(vm, "old")
    vm.sh("/usr/bin/dpkg --force-depends --unpack /new/python3-cotime_* /new/cotime-tools_*")
    reboot(vm)
    install(vm, "new")
    assert releases_that_applications_get(vm) == {"old"}
    reboot(vm)
    assert not vm.sh("find /etc /usr/lib -name 'cotime-kept*'")


@known_bug("interrupted-upgrade-keeps-a-mixed-release")
def test_python_programs_start_if_a_reboot_came_after_0_6_0s_module(vm):  # noqa: F811
    install(vm, "old")
    vm.sh("/usr/bin/dpkg --force-depends --unpack /last/python3-cotime_*")
    reboot(vm)
    await_bound(vm)
    application = vm.sh("LD_PRELOAD=libcotime.so.0 /usr/bin/perl -e sleep & echo $!").split()[-1]
    assert "the earlier agent goes on serving" in install(vm, "new")
    said, status = vm.attempt("python3 /etc/application.py 2>&1")
    assert status == 0 or "another layout version" in said

    vm.sh(f"kill {application}; wait {application}; {CONFIGURE_AFTER_0_6_0}")
    assert releases_that_applications_get(vm) == {"True"}
    with the_bug():
        assert status == 0
