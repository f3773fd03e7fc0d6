"""`cotime provision` and `cotime mark`, with no daemon."""

import ctypes
import grp
import json
import mmap
import os
import shlex
import stat
import subprocess

import pytest

from rig import PREFIX, agent_command, cotime, run, unpack, wait_for


def provision(regions, *arguments):
    return json.loads(cotime("provision", *arguments, "--regions", regions, "--json").stdout)


def marks(regions, name):
    """How many there have been. Asking makes one more."""
    return json.loads(cotime("mark", name, "--regions", regions, "--json").stdout)["markers"][name] - 1


def alias(file):
    return file.parent.with_name(f"{file.parent.name}-{file.name}")


def mode(file):
    return stat.S_IMODE(file.stat().st_mode)


def own_group():
    return grp.getgrgid(os.getgid()).gr_name


def test_regions_are_private_until_a_group_is_named(regions):
    provision(regions, "press")
    assert [mode(regions / file) for file in ("ring", "guest-press")] == [0o600, 0o600]
    provision(regions, "press", "--group", own_group())
    assert [mode(regions / file) for file in ("ring", "guest-press")] == [0o660, 0o660]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")
def test_root_gives_the_regions_to_the_daemons_user_and_each_qemus_group(regions):
    def may_open(group, *files, user=4321):
        return [subprocess.run(["sh", "-c", f": >>{alias(regions / file)}"], user=user, group=group,
                               extra_groups=[], capture_output=True).returncode == 0 for file in files]

    os.chown(regions, 1234, 1234)
    provision(regions, "press", "--group", "nogroup")
    provision(regions, "lathe", "--group", "daemon")
    provision(regions, "mill", "--group", "bin", "--ring-group", "sys")
    files = ("ring", "guest-press", "guest-lathe", "guest-mill")
    assert {(regions / file).stat().st_uid for file in files} == {0}
    assert may_open(4321, *files, user=1234) == [True] * 4
    assert may_open("nogroup", *files) == [True, True, False, False]
    assert may_open("daemon", *files) == [True, False, True, False]
    assert may_open("bin", *files) == [False, False, False, True]
    assert may_open("sys", *files) == [True, False, False, False]


def test_libvirts_schema_accepts_the_devices(regions, tmp_path):
    devices = provision(regions, "press-1.a")["libvirt"]
    domain = tmp_path / "domain.xml"
    schema = unpack("libvirt0") / "usr/share/libvirt/schemas/domain.rng"

    def valid(text):
        domain.write_text("<domain type='kvm'><name>press</name><memory>262144</memory><os><type>hvm</type>"
                          f"</os><devices>{text}</devices></domain>")
        return subprocess.run(["xmllint", "--noout", "--relaxng", schema, domain]).returncode == 0

    assert valid(devices)
    assert not valid(devices.replace("ivshmem-plain", "ivshmem-plane"))
    for file in (regions / "ring", regions / "guest-press-1.a"):
        assert f"name='{alias(file).name}'" in devices
        assert alias(file).samefile(file)


def test_provisioning_again_keeps_the_region_and_mends_its_alias(regions):
    region = regions / "guest-press"
    first = provision(regions, "press")
    cotime("mark", "press", "--regions", regions)
    alias(region).unlink()
    alias(region).write_bytes(b"")  # What a QEMU that starts too soon leaves.
    assert provision(f"{regions}/", "press") == first
    assert alias(region).samefile(region)
    assert marks(regions, "press") == 1


def test_an_awkward_folder_reaches_qemu_intact(tmp_path):
    folder = tmp_path / "it's a, $(folder)"
    result = provision(folder, "press")
    assert result["libvirt"] is None
    printed = cotime("provision", "press", "--regions", folder).stdout.split("For QEMU:")[1]
    assert shlex.split(printed.replace("\\\n", "")) == result["qemu"]
    subprocess.run(["qemu-system-x86_64", "-accel", "tcg", "-S", "-nodefaults", "-display", "none",
                    "-monitor", "stdio", *result["qemu"]], input=b"quit\n", check=True, timeout=60)
    assert sorted(os.listdir(tmp_path)) == [folder.name]


def test_removal_takes_one_guest_and_its_alias(regions):
    provision(regions, "press")
    provision(regions, "lathe")
    provision(regions, "press", "--remove")
    assert sorted(os.listdir(regions)) == ["guest-lathe", "ring"]
    assert not alias(regions / "guest-press").exists()
    assert "no guest named press" in cotime("provision", "press", "--remove", "--regions", regions,
                                            expect=2).stderr


@pytest.mark.parametrize("arguments, cause", [
    (["provision", "../press"], "guest name"),
    (["provision", "press", "--group", "no such group"], "no group named"),
    (["provision", "press", "--carrier", "floppy"], "not pmem, nvdimm or ivshmem"),
    (["mark", "press"], "no guest named press"),
    (["mark"], "--all"),
    (["mark", "press", "--all"], "--all"),
])
def test_bad_usage_is_refused_and_leaves_nothing(regions, arguments, cause):
    assert cause in cotime(*arguments, "--regions", regions, expect=2).stderr
    assert os.listdir(regions) == []


def test_mark_raises_only_the_named_guest(regions):
    provision(regions, "press")
    provision(regions, "lathe")
    assert json.loads(cotime("mark", "press", "--regions", regions, "--json").stdout) == {
        "markers": {"press": 1}}
    assert (marks(regions, "press"), marks(regions, "lathe")) == (1, 0)


def test_a_ruined_region_leaves_no_other_guest_unmarked(regions):
    for name in ("a", "b", "c"):
        provision(regions, name)
    (regions / "guest-b").write_bytes(b"short")
    assert "guest-b" in cotime("mark", "--all", "--regions", regions, expect=2).stderr
    assert (marks(regions, "a"), marks(regions, "c")) == (1, 1)


def test_a_region_keeps_its_carrier(regions):
    provision(regions, "press", "--carrier", "pmem")
    assert os.listdir(regions) == ["guest-press"]
    assert "other carrier" in cotime("provision", "press", "--regions", regions, expect=2).stderr


def test_a_region_in_use_is_not_removed(regions, start, tmp_path):
    agent = start(agent_command(regions, tmp_path))
    wait_for((tmp_path / "clock.sock").exists, 10, "agent")
    assert f"in use by process {agent.pid}" in cotime("provision", "press", "--remove", "--regions", regions,
                                                      expect=2).stderr


def test_a_guest_that_no_marker_can_reach_fails_provision_and_mark(regions):
    provision(regions, "press")
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    with (regions / "guest-press").open() as file:  # Python's own mmap would keep a descriptor.
        address = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
    (regions / "guest-press").unlink()
    alias(regions / "guest-press").unlink()
    for command in ("provision", "mark"):
        # Root could open the mapped file itself.
        plain = ["setpriv", "--bounding-set=-sys_admin,-checkpoint_restore"] if os.geteuid() == 0 else []
        told = run(*plain, PREFIX / "bin/cotime", command, "press", "--regions", regions, expect=1)
        assert "must be restarted" in told.stderr
    libc.munmap(ctypes.c_void_p(address), 4096)
    assert cotime("mark", "press", "--regions", regions).stderr == ""
