"""`attach` and `detach` change only what is cotime's, whatever else a file holds or is given later."""

import ctypes
import random
import re
import resource
import struct
import subprocess
import xml.etree.ElementTree as ElementTree

import pytest

from definitions import BEFORE_OLD, EARLIER, QEMU, TSC
from rig import PREFIX, cotime

OLD = EARLIER["0.4.0"]
CELLS = ("<numa><cell id='0' cpus='0-1' memory='64' unit='MiB'/>"
         "<cell id='1' cpus='2-3' memory='64' unit='MiB'/></numa>")
ROOM = "<maxMemory slots='16' unit='GiB'>8</maxMemory>"
ODDITIES = ["<!-- was: <a/> </b> -->", "{% if size > 2 and kind == 'a' %}", "{{ extra }}", "<?note a > b ?>",
            "<![CDATA[ </cpu> ]]>", "Pr&#252;fstand K\xf6ln &amp; &#x3e;"]
# What a user may put into each element. None of it comes twice.
CHILDREN = {
    "cpu": ['<feature policy="require" name="pcid"/>', "<topology sockets='1' cores='4' threads='1' />",
            CELLS],
    "clock": ["<timer name='rtc' tickpolicy='catchup'/>", "<timer name='hpet' present='no'></timer>"],
    "devices": ["<disk><source file=\"{{ disks['a'] }}>\"/></disk>", "<shmem name='cotime-ringside'/>",
                "<rng><address type='pci' bus='0' slot='0x19'/></rng>"],
    "metadata": ["<o:vm xmlns:o='urn:other'>  a\tb </o:vm>", "<cotime:vm xmlns:cotime='urn:not-ours'/>"],
    "commandline": ['<q:arg value="-name"/><q:arg value="debug-threads=on"/>', "<q:env name='A' value='b'/>"],
}


@pytest.fixture
def file(tmp_path):
    return tmp_path / "press.xml"


def after(command, file, text, *options):
    file.write_bytes(text.encode())
    cotime(command, "--xml", file, *(TSC if command == "attach" else ()), *options)
    return file.read_bytes().decode()


def meaning(text):
    return ElementTree.canonicalize(text, with_comments=True, strip_text=True, rewrite_prefixes=True)


def drawn_definition(draw):
    newline, indent = draw.choice(["\n", "\r\n", ""]), draw.choice(["", "  ", "\t"])

    def element(start, children, depth=1):
        children = children + draw.sample(ODDITIES, draw.choice([0, 0, 1, 2]))
        draw.shuffle(children)
        inside = "".join(f"{newline}{indent * depth}{indent}{child}" for child in children)
        return f"<{start}>{inside}{newline}{indent * depth}</{start.split()[0]}>" if inside else f"<{start}/>"

    def some(name):
        return draw.sample(CHILDREN[name], draw.randint(0, len(CHILDREN[name])))

    tsc = draw.choice([[], ["<timer name='tsc' mode=\"native\"/>"], ["<timer frequency='9' name='tsc'/>"]])
    invtsc = draw.choice([[], ["<feature policy='require' name='invtsc'/>"]])
    optional = [element("clock offset='localtime'", some("clock") + tsc), element("devices", some("devices")),
                element("metadata", some("metadata")), element("q:commandline", some("commandline")), ROOM]
    parts = ["<name>press</name>", "<memory unit='MiB'>128</memory>", "<vcpu>4</vcpu>",
             element('cpu mode="host-model"', some("cpu") + invtsc),
             *draw.sample(optional, draw.randint(0, 5))]
    root = element(f"domain type='{draw.choice(['kvm', 'kvm', 'qemu'])}' xmlns:q='{QEMU[1:-1]}'", parts, 0)
    prologue = draw.choice(["", "<?xml version='1.0'?>\n<!-- a -->"])
    return prologue + root + draw.choice(["", "\n<!-- </a> -->"])


def drawn_edit(draw, text):
    """A function that makes the same change to the definition, attached or not."""
    with_content = [name for name in CHILDREN if re.search(rf"</(q:)?{name}>(?! ]])", text)]
    name = draw.choice(with_content + ["memory", "vcpu"])
    if name in CHILDREN:
        child = draw.choice([child for child in CHILDREN[name] if child not in text] + ["<!-- later -->"])
        start = rf"(<(q:)?{name}( [^>]*)?>)"
        return lambda edited: re.sub(start, lambda match: match[1] + child, edited, count=1)
    room = "" if ROOM in text else ROOM
    return lambda edited: re.sub(rf"(<{name}[^>]*>)\d+(</{name}>)", rf"\g<1>256\2{room}", edited)


@pytest.mark.parametrize("seed", range(150))
def test_attach_an_edit_attach_and_detach_leave_the_definition_with_that_edit(file, seed):
    draw = random.Random(seed)
    expected = text = drawn_definition(draw)
    for _ in range(2):
        text = after("attach", file, text, "--carrier", draw.choice(["pmem", "pmem", "ivshmem"]))
        assert meaning(text).count("cotime-guest-") == 1
        edit = drawn_edit(draw, expected)
        text, expected = edit(text), edit(expected)
    assert after("detach", file, text) == expected


@pytest.mark.parametrize("old, new, kept", [
    ("frequency='2000000000'", "frequency='3'", "<timer name='tsc' frequency='3'/>"),
    ("name='tsc' ", "name='tsc' mode='native' ", "<timer name='tsc' mode='native'/>"),
    ("policy='require'", "policy='optional'", "<feature policy='optional' name='invtsc'/>"),
    ("offset='utc'", "offset='localtime'", "<clock offset='localtime'/>"),
    ("</qemu:commandline>", "<!-- mine --></qemu:commandline>", "<!-- mine -->")])
def test_an_addition_that_the_user_has_changed_is_the_users(file, old, new, kept):
    text = after("attach", file, BEFORE_OLD)
    assert old in text
    assert kept in after("detach", file, after("attach", file, text.replace(old, new)))


def test_a_clock_that_is_added_has_the_offset_that_libvirts_schema_needs(file):
    text = after("attach", file, BEFORE_OLD)
    assert ElementTree.fromstring(text).find("clock").attrib == {"offset": "utc"}
    assert "clock" not in after("detach", file, text)


@pytest.mark.parametrize("encoding", ["us-ascii", "windows-1252", "ISO-8859-15", "UTF-16"])
@pytest.mark.parametrize("word", ["Pr&#252;f&#8364;", "Pr\xfcf\u20ac"], ids=["references", "letters"])
def test_a_file_means_the_same_in_any_encoding(file, encoding, word):
    text = f"<?xml version='1.0' encoding='{encoding}'?>" + BEFORE_OLD.replace("press", word)
    file.write_bytes(text.encode(encoding, "xmlcharrefreplace"))
    assert cotime("attach", "--xml", file, *TSC).stdout == "Pr\xfcf\u20ac is attached.\n"
    assert ElementTree.parse(file).findtext("name") == "Pr\xfcf\u20ac"


def test_a_file_that_is_not_in_its_encoding_is_refused(file):
    file.write_bytes(text := BEFORE_OLD.replace("press", "Pr\xfcf").encode("latin-1"))
    assert "Save it as UTF-8" in cotime("attach", "--xml", file, *TSC, expect=2).stderr
    assert file.read_bytes() == text


@pytest.mark.parametrize("release", ["0.4.0", "0.5.0", "this"])
def test_an_attachment_is_known_under_any_namespace_prefixes(file, release):
    text = EARLIER.get(release) or after("attach", file, BEFORE_OLD)
    renamed = ElementTree.tostring(ElementTree.fromstring(text), "unicode")
    assert "ns0:" in renamed
    assert meaning(after("detach", file, renamed)) == meaning(BEFORE_OLD)
    assert after("attach", file, renamed).count("virtio-pmem") == 1


@pytest.mark.parametrize("release", EARLIER)
def test_an_attachment_of_an_earlier_release_is_replaced_or_removed_whole(file, release):
    assert meaning(after("attach", file, EARLIER[release])) == meaning(after("attach", file, BEFORE_OLD))
    assert meaning(after("detach", file, EARLIER[release])) == meaning(BEFORE_OLD)


@pytest.mark.parametrize("again", [False, True])
@pytest.mark.parametrize("pattern, edit", [
    ("(?s)<numa>.*</numa>", CELLS), ("<maxMemory.*</maxMemory>", ROOM),
    ("<cell .*/>", "<cell id='0' cpus='0-3' memory='131072' memAccess='shared'/>"),
    ("<cell .*/>", "<cell id='0' cpus='0-3' memory='65536'/>"),
    ("<devices ?/>", "<numatune><memnode cellid='0' mode='strict' nodeset='1'/></numatune>")])
def test_so_are_later_edits_of_its_cell_and_room_kept(file, pattern, edit, again):
    text = re.sub(pattern, edit, OLD)
    text = after("detach", file, after("attach", file, text) if again else text)
    assert edit in text and "<cell " in text and "cotime" not in text


@pytest.mark.parametrize("old, new", [(">128</memory>", ">512</memory>"), (">4</vcpu>", ">2</vcpu>")])
def test_its_untouched_cell_goes_though_the_vm_was_resized(file, old, new):
    text = after("attach", file, OLD.replace(old, new))
    assert new in text and "<cell " not in text


def test_the_room_that_0_4_0_added_to_the_users_own_is_taken_back(file):
    text = re.sub(r" *<cotime:added>(maxMemory|cpu/numa)<.*\n", "", OLD)
    text = re.sub("<maxMemory.*</maxMemory>", f"<maxMemory slots='4'>{(8 << 20) + 32768}</maxMemory>", text)
    assert f"<maxMemory slots='4'>{8 << 20}</maxMemory>" in after("detach", file, text)


@pytest.mark.parametrize("command, text", [(("attach", *TSC), BEFORE_OLD), (("detach",), OLD)],
                         ids=["attach", "detach"])
def test_a_file_with_two_names_is_refused_and_stays_as_it_was(file, command, text):
    file.write_text(text)
    other_name = file.with_name("link.xml")
    other_name.hardlink_to(file)
    assert "hard link" in cotime(*command, "--xml", file, expect=2).stderr
    assert file.read_text() == text and other_name.samefile(file)
    assert len(list(file.parent.iterdir())) == 2


def die_at_ftruncate():
    load_number, jump_if_equal, give, ftruncate, kill, allow = 0x20, 0x15, 0x06, 77, 0x80000000, 0x7FFF0000
    set_no_new_privileges, set_seccomp, with_filter = 38, 22, 2
    steps = [(load_number, 0, 0, 0), (jump_if_equal, 0, 1, ftruncate),
             (give, 0, 0, kill), (give, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
    assert prctl(set_seccomp, with_filter, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def test_a_killed_detach_leaves_a_whole_definition_in_a_file_with_two_names(file):
    attached = after("attach", file, BEFORE_OLD)
    file.with_name("link.xml").hardlink_to(file)
    subprocess.run([PREFIX / "bin/cotime", "detach", "--xml", file], preexec_fn=die_at_ftruncate, timeout=60)
    assert file.read_text().rstrip() in (attached, BEFORE_OLD)
