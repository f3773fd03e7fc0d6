"""`cotime attach` on files as people write them, and on every VM of libvirt's test driver."""

import json
import os
import stat
import struct
import xml.etree.ElementTree as ElementTree

import pytest

from definitions import QEMU, TSC
from rig import PREFIX, cotime, run

PRESS = """<?xml version="1.0" encoding="UTF-8"?>
<!-- The press, in Köln -->
<domain type="kvm">
  <name>press</name>
  <description>two  spaces &amp; a
line</description>
  <memory unit="GiB">2</memory>
  <vcpu>2</vcpu>
  <os>
    <type>hvm</type>
  </os>
  <cpu mode="host-passthrough"/>
  <clock offset="utc"/>
  <devices>
    <rng model="virtio">
      <backend model="random"/>
      <address type="pci" bus="0" slot="25"/>
    </rng>
  </devices>
</domain>
"""


@pytest.fixture
def file(tmp_path):
    (tmp_path / "press.xml").write_text(PRESS)
    return tmp_path / "press.xml"


def attached(text):
    return run(PREFIX / "bin/cotime", "attach", "--xml", "-", *TSC, input=text).stdout


def node(folder, *domains):
    """A URI of libvirt's test driver, whose VMs last for one command."""
    text = "".join(domain[domain.index("<domain"):] for domain in domains).replace("kvm", "test")
    (folder / "node.xml").write_text(f"<node>{text}</node>")
    return "--connect", f"test://{folder}/node.xml"


def test_a_given_frequency_replaces_attachs_own_but_not_the_users(file):
    cotime("attach", "--xml", file, "--tsc-hz", 200_000_000)
    cotime("attach", "--xml", file, *TSC)
    assert file.read_text() == attached(PRESS)

    own = '<timer name="tsc" frequency="3000000000"/>'
    file.write_text(PRESS.replace('"utc"/>', f'"utc">{own}</clock>'))
    assert "--tsc-hz is not used" in cotime("attach", "--xml", file, *TSC).stderr
    assert own in file.read_text()


@pytest.mark.parametrize("part, varied", [
    ('<memory unit="GiB">2</memory>', '{% if a %}PART{% else %}<memory unit="GiB">24</memory>{% endif %}'),
    ('<cpu mode="host-passthrough"/>', "{{if .a}}PART{{else}}PART{{end}}"),
    ('<clock offset="utc"/>', "{% if a %}PART{% if b %}{% endif %}{%- endif %}"),
    *(('<clock offset="utc"/>', block) for block in (
        "%{ if a }PART%{~ endif }", "{{ if .a }}PART{{- end }}", "{# PART #}", "{{#a}}PART{{/a}}")),
    ("kvm", "{{ type }}")])
def test_a_template_is_refused_if_it_varies_what_attach_goes_by(file, part, varied):
    file.write_text(text := PRESS.replace(part, varied.replace("PART", part)))
    assert "Render it first" in cotime("attach", "--xml", file, *TSC, expect=2).stderr
    assert file.read_text() == text
    assert attached(PRESS.replace("<vcpu>2</vcpu>", "{% if a %}<vcpu>2</vcpu>{% else %}{% endif %}"))


def test_a_file_is_rewritten_in_place_and_libvirt_takes_it(file, tmp_path):
    file.chmod(0o640)
    link = tmp_path / "link.xml"
    link.symlink_to(file)
    assert cotime("attach", "--xml", link, *TSC).stdout == "press is attached.\n"
    once = file.read_text()
    assert link.is_symlink() and stat.S_IMODE(file.stat().st_mode) == 0o640
    assert "<!-- The press, in Köln -->" in once
    domain = ElementTree.fromstring(once)
    assert domain.findtext("description") == "two  spaces & a\nline"
    assert f"maxmem={2048 + 16384}M" in once
    assert domain.findall(f"{QEMU}commandline/*")[-1].get("value").endswith(",addr=0x18")
    cotime("detach", "press", *node(tmp_path, once))

    cotime("attach", "--xml", file)  # It has a frequency now, so this needs no libvirt.
    assert file.read_text() == once == attached(PRESS)
    cotime("detach", "--xml", file)
    assert file.read_text() == PRESS


@pytest.mark.parametrize("whose", ["access", "default"], ids=["the_files", "the_folders"])
def test_an_access_control_list_gives_the_same_rights_afterwards(regions, whose):
    """/dev/shm has such lists on every machine that can be a host."""
    def rights():
        return file.stat().st_mode, {name: os.getxattr(file, name) for name in os.listxattr(file)}

    (file := regions / "press.xml").write_text(PRESS)
    entries = [(1, 6, -1), (2, 6, os.geteuid()), (4, 0, -1), (16, 6, -1), (32, 0, -1)]  # Kind, rights, user.
    os.setxattr(file if whose == "access" else regions, f"system.posix_acl_{whose}",
                struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    before = rights()
    cotime("attach", "--xml", file, *TSC)
    assert rights() == before


@pytest.mark.parametrize("encoding, newline", [
    ("utf-8-sig", "\r\n"), ("utf-16", "\r\n"), ("ISO-8859-1", "\n")])
def test_the_way_that_a_file_was_saved_makes_no_difference(file, encoding, newline):
    file.write_text(PRESS.replace("UTF-8", encoding.removesuffix("-sig")), encoding, newline=newline)
    cotime("attach", "--xml", file, *TSC)
    assert file.read_text().partition("<!--")[2] == attached(PRESS).partition("<!--")[2]


@pytest.mark.parametrize("memory, kibibytes", [
    ("<memory>2097152</memory>", 2 << 20), ("<memory unit='m'>2048</memory>", 2 << 20),
    ("<memory unit='GB'>2</memory>", 1_953_125), ("<memory unit='bytes'>1048575</memory>", 1024),
    ("<memory unit='G'>2</memory><maxMemory slots='4' unit='GiB'>8</maxMemory>", 8 << 20)])
def test_memory_is_counted_in_its_own_unit(memory, kibibytes):
    text = attached(PRESS.replace('<memory unit="GiB">2</memory>', memory))
    assert memory in text and f"maxmem={(kibibytes >> 10) + 16384}M" in text


@pytest.mark.parametrize("mebibytes, carrier, told", [
    (128, "pmem", True), (3072, "pmem", True), (4096, "pmem", False), (128, "ivshmem", False)])
def test_a_small_vm_is_told_of_the_memory_that_it_loses(file, mebibytes, carrier, told):
    file.write_text(PRESS.replace('"GiB">2<', f'"MiB">{mebibytes}<'))
    said = cotime("attach", "--xml", file, "--carrier", carrier, *TSC).stderr
    assert ("64 MiB" in said and "numa=noacpi" in said) if told else said == ""


def test_a_vm_that_only_qemu_can_judge_is_refused_where_there_is_no_libvirt(file):
    nowhere = ("--connect", f"qemu+unix:///system?socket={file.parent}/absent")
    file.write_text(text := PRESS.replace(">2</memory>", ">30</memory>"))
    assert "on its host" in cotime("attach", "--xml", file, *TSC, *nowhere, expect=2).stderr
    assert file.read_text() == text
    file.write_text(PRESS.replace(">2</memory>", ">26</memory>"))
    cotime("attach", "--xml", file, *TSC, *nowhere)
    assert f"maxmem={27 << 10}M" in file.read_text()


def test_a_uuid_may_be_spelled_as_libvirt_allows():
    uuid = "0f0e0d0c-0b0a-4908-8706-050403020100"
    for spelling in (uuid.upper(), f"\n {uuid.replace('-', '')}\n"):
        text = attached(PRESS.replace("<os>", f"<uuid>{spelling}</uuid><os>"))
        assert f"/dev/shm/cotime-guest-{uuid}" in text


@pytest.mark.parametrize("old, new, cause", [
    ("</os>", "", "in line 20"), (">2</memory>", ">{{ size }}</memory>", '"{{ size }}"'),
    (">2</memory>", ">2.5</memory>", '"2.5"'), ("GiB", "gigs", '"gigs"'),
    ("<type>", "<type arch='s390x'>", "s390x"),
    ('<cpu mode="host-passthrough"/>', "", "no CPU model"), ("</domain>", "</domain><domain/>", "one VM"),
    ("<!--", "<!DOCTYPE domain><!--", "DOCTYPE"), ("<os>", " " * (10 << 20) + "<os>", "10 MiB")
], ids=range(9))
def test_a_file_that_cannot_be_attached_is_named_with_the_cause_and_left_alone(file, old, new, cause):
    file.write_text(text := PRESS.replace(old, new))
    message = cotime("attach", "--xml", file, *TSC, expect=2).stderr
    assert str(file) in message and cause in message
    assert file.read_text() == text


def test_exactly_one_choice_of_vm_is_needed(file):
    for choice in ((), ("press", "--all"), ("--xml", file, "--all"), ("--xml", file.parent / "absent")):
        cotime("attach", *choice, expect=2)


def test_all_goes_on_past_a_vm_that_cannot_be_attached_and_leaves_attached_ones_as_they_are(tmp_path):
    def named(name):
        return PRESS.replace(">press</name>", f">{name}</name><uuid>{name.encode().hex():0<32}</uuid>")

    dimm = named("drill").replace("<devices>", "<devices><memory model='dimm'><target><size>1024</size>"
                                               "<node>0</node></target></memory>")
    dimm = dimm.replace('<cpu mode="host-passthrough"/>', "<maxMemory slots='2' unit='GiB'>4</maxMemory>"
                        "<cpu><numa><cell cpus='0-1' memory='1048576'/></numa></cpu>")
    chosen = run(PREFIX / "bin/cotime", "attach", "--xml", "-", "--carrier", "ivshmem", "--may-change-epoch",
                 input=named("mill").replace("kvm", "test")).stdout
    result = cotime("attach", "--all", "--json", *node(tmp_path, named("lathe"), dimm, chosen), expect=2)
    assert "drill" in result.stderr and "--carrier ivshmem" in result.stderr
    assert [(vm["name"], vm["restart_needed"]) for vm in json.loads(result.stdout)["vms"]] == [
        ("lathe", True), ("mill", False)]


@pytest.mark.parametrize("flags, moved", [((), False), (("--regions", "/dev/shm/cotime"), True)])
def test_all_leaves_a_vm_in_its_folder_of_regions_unless_it_is_given_one(tmp_path, flags, moved):
    text = PRESS.replace("</name>", f"</name><uuid>{1:032}</uuid>").replace("kvm", "test")
    chosen = run(PREFIX / "bin/cotime", "attach", "--xml", "-", "--carrier", "ivshmem",
                 "--regions", "/dev/shm/plant", input=text)
    result = cotime("attach", "--all", "--json", *flags, *node(tmp_path, chosen.stdout))
    assert [vm["restart_needed"] for vm in json.loads(result.stdout)["vms"]] == [moved]
