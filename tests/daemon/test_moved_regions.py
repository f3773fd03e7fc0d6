"""`cotime mark` with no --regions, on a host whose daemon may use another folder than the default."""

import pytest
from namespaces import need
from rig import PREFIX, run

HOST = """
mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs tmpfs /etc || exit 99
mkdir -p /dev/shm/cotime /etc/cotime/host.conf.d
cotime=$1
"$cotime" provision press --regions /dev/shm/plant >/dev/null || exit 99
"""
IN_THE_DEFAULT = '"$cotime" provision press >/dev/null || exit 99'


def mark(words, *steps, expect=0):
    # This root could not read the machine's other processes, and would say so.
    private = need("unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc")
    script = "\n".join([HOST, *steps, f'"$cotime" mark {words}'])
    return run(*private, "sh", "-c", script, "sh", PREFIX / "bin/cotime", expect=expect, timeout=60)


def setting(file, folder):
    return f"""printf 'metrics = "off"\\nregions = "{folder}"\\n' >/etc/cotime/{file}"""


def test_marking_nobody_is_no_success():
    assert "--regions" in mark("--all", expect=2).stderr
    mark("--all --regions /dev/shm/cotime")


@pytest.mark.parametrize("file", ["host.toml", "host.conf.d/moved.toml"])
@pytest.mark.parametrize("who", ["--all", "press"])
def test_nor_is_marking_a_region_that_the_daemon_has_left_behind(who, file):
    moved = setting(file, "/dev/shm/plant")
    result = mark(who, IN_THE_DEFAULT, moved, expect=2)
    assert "/dev/shm/plant" in result.stderr and result.stdout == "press: marker 1\n"
    mark(f"{who} --regions /dev/shm/plant", IN_THE_DEFAULT, moved)


def test_a_folder_that_is_written_on_two_lines_counts_too():
    assert "/dev/shm/plant" in mark("press", IN_THE_DEFAULT, setting("host.toml", r'""\n/dev/shm/plant""'),
                                    expect=2).stderr


def test_settings_that_name_the_default_folder_are_no_move_when_it_is_deleted():
    named = setting("host.toml", "/dev/shm/cotime")
    assert "settings" not in mark("--all", named, "rmdir /dev/shm/cotime", expect=2).stderr


@pytest.mark.parametrize("settings", ["true", setting("host.toml", "/dev/shm/cotime/"),
                                      setting("host.toml", "dev/shm/cotime"),
                                      "echo 'not toml' >/etc/cotime/host.toml"],
                         ids=["none", "the_default", "from_the_root", "a_mistake"])
def test_other_settings_change_nothing(settings):
    assert mark("--all", IN_THE_DEFAULT, settings).stdout == "press: marker 1\n"
