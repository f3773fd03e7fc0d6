"""Mistakes in the settings files, and the hooks that must work despite them."""

import os
import subprocess
import sys

import pytest
from rig import PREFIX, WITH_BINDING, daemon_command, run, wait_for

UNBOUNDED = 2**63 - 1
PROGRAMS = pytest.mark.parametrize("program", ["cotime-host", "cotime-guest"])


def drop_in(plant, name):
    folder = plant.folder / "settings.conf.d"
    folder.mkdir(exist_ok=True)
    return folder / name


def hook_for(plant, program):
    """Saves the paths in the settings, and returns what runs that program's sleep hook."""
    settings = f'regions = "{plant.regions}"\r\n'
    if program == "cotime-guest":
        settings += f'name = "press"\nclock = "{plant.clock("press")}"\n'
    (plant.folder / "settings.toml").write_text(settings)
    command = [PREFIX / "bin" / program, "--config", plant.folder / "settings.toml", "--sleep-hook"]
    return lambda stage, expect: run(*command, stage, expect=expect, timeout=60)


def assert_takes_the_bound_away(plant, hook, expect):
    # The machine may take the bound away by itself once, but not each time.
    for _ in range(3):
        hook("pre", expect)
        assert plant.in_guest("press", "now")["error_ns"] == UNBOUNDED
        hook("post", expect)
        plant.wait_until("press", "SYNCED")


@PROGRAMS
@pytest.mark.parametrize("typo", ['identty = "x"', 'identity = "x', 'regions = "~"', "[section]", "a pipe"])
def test_the_sleep_hook_takes_the_bound_away_despite_a_typo(plant, program, typo):
    hook = hook_for(plant, program)
    plant.start_daemon()
    plant.boot("press")
    if typo == "a pipe":
        os.mkfifo(drop_in(plant, "typo.toml"))
    elif typo.startswith("regions"):
        drop_in(plant, "typo.toml").write_text(typo)
    else:
        (plant.folder / "settings.toml").write_bytes(
            f"{typo}\n".encode() + (plant.folder / "settings.toml").read_bytes())
    assert_takes_the_bound_away(plant, hook, 2)
    assert ".toml" in hook("post", 2).stderr


@PROGRAMS
def test_the_sleep_hook_finds_a_running_program_whose_paths_were_edited_since(plant, program):
    hook = hook_for(plant, program)
    flags = ["--config", plant.folder / "settings.toml"]
    plant.start_daemon("off", *flags * (program == "cotime-host"))
    plant.boot("press", *flags * (program == "cotime-guest"))
    key = "regions" if program == "cotime-host" else "clock"
    drop_in(plant, "next.toml").write_text(f'{key} = "{plant.folder}/next"\n')
    assert_takes_the_bound_away(plant, hook, 0)


@pytest.mark.parametrize("name", ["1.10", "2.0", "1_01", "3e2", "0x10", "7"])
def test_a_name_without_quotes_is_kept_as_typed(plant, name):
    drop_in(plant, "name.toml").write_text(f"# a = 1\r\n name\t=  {name}# Süd\r\n")
    plant.start(PREFIX / "bin/cotime-guest", "--config", plant.folder / "settings.toml", "--regions",
                plant.regions, "--clock", plant.clock("press"), "--state", plant.folder / "press")
    wait_for(plant.clock("press").exists, 20, "start")
    assert (plant.regions / f"guest-{name}").exists()


def test_a_fifo_among_the_drop_ins_is_refused_but_not_a_link_to_dev_null(plant):
    drop_in(plant, "z.toml").symlink_to("/dev/null")
    os.mkfifo(drop_in(plant, "pipe.toml"))
    refusal = run(*daemon_command(plant.regions, plant.folder), "--config", plant.folder / "settings.toml",
                  expect=2, timeout=20)
    assert "pipe.toml: is not a plain file" in refusal.stderr


def test_the_guests_sleep_hook_reaches_a_region_that_only_readers_still_have(plant):
    hook = hook_for(plant, "cotime-guest")
    plant.start_daemon()
    plant.boot("press")
    script = ("import cotime, sys\nclock = cotime.Clock(sys.argv[1])\n"
              "while True: print(clock.now().error_ns, flush=True); sys.stdin.readline()")
    reader = plant.start(sys.executable, "-c", script, plant.clock("press"), env=WITH_BINDING,
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    reader.stdout.readline()
    for program in (plant.agents["press"], plant.daemon):
        plant.kill(program)
    (plant.regions / "guest-press").unlink()
    if os.geteuid() != 0:  # Only root can reach a file that is merely mapped.
        assert "no marker can reach" in hook("pre", 3).stderr
        return
    hook("pre", 0)
    reader.stdin.write(b"\n")
    assert int(reader.stdout.readline()) == UNBOUNDED
