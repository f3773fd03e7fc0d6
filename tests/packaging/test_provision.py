"""`cotime provision` and `cotime mark`, with no daemon."""

import grp
import json
import os
import shlex
import stat
import struct
import subprocess

import pytest

from rig import cotime, unpack

MARKER_OFFSET = 128


def provision(regions, *arguments):
    return json.loads(cotime("provision", *arguments, "--regions", regions, "--json").stdout)


def marker(regions, name):
    return struct.unpack_from("<Q", (regions / f"guest-{name}").read_bytes(), MARKER_OFFSET)[0]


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
def test_root_gives_the_regions_to_the_daemons_user_and_qemus_group(regions):
    os.chown(regions, 1234, 1234)
    provision(regions, "press", "--group", "nogroup")
    for file in ("ring", "guest-press"):
        assert ((regions / file).stat().st_uid, (regions / file).group()) == (1234, "nogroup")

    refusal = cotime("provision", "lathe", "--group", "daemon", "--regions", regions, expect=2)
    assert "--ring-group" in refusal.stderr
    provision(regions, "lathe", "--group", "daemon", "--ring-group", "nogroup")
    assert ((regions / "ring").group(), (regions / "guest-lathe").group()) == ("nogroup", "daemon")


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
    assert marker(regions, "press") == 1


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
    assert (marker(regions, "press"), marker(regions, "lathe")) == (1, 0)


def test_a_ruined_region_leaves_no_other_guest_unmarked(regions):
    for name in ("a", "b", "c"):
        provision(regions, name)
    (regions / "guest-b").write_bytes(b"short")
    assert "guest-b" in cotime("mark", "--all", "--regions", regions, expect=2).stderr
    assert (marker(regions, "a"), marker(regions, "c")) == (1, 1)
