"""Known bugs in how the programs read their settings."""

import os
import subprocess

import pytest
from known_bug import known_bug, the_bug
from rig import PREFIX, run, wait_for

UNBOUNDED = 2**63 - 1


def drop_in(plant, name):
    folder = plant.folder / "settings.conf.d"
    folder.mkdir(exist_ok=True)
    return folder / name


@known_bug("typo-stops-sleep-hook")
@pytest.mark.parametrize("program", ["cotime-host", "cotime-guest"])
def test_the_sleep_hook_takes_the_bound_away_despite_a_typo(plant, program):
    def bound_before_a_suspend():
        subprocess.run([*hook, "pre"], check=False)
        return plant.in_guest("press", "now")["error_ns"]

    settings = f'regions = "{plant.regions}"\n'
    if program == "cotime-guest":
        settings += f'name = "press"\nclock = "{plant.clock("press")}"\n'
    (plant.folder / "settings.toml").write_text(settings)
    hook = [PREFIX / "bin" / program, "--config", plant.folder / "settings.toml", "--sleep-hook"]
    plant.start_daemon()
    plant.boot("press")
    assert bound_before_a_suspend() == UNBOUNDED
    run(*hook, "post")
    plant.wait_until("press", "SYNCED")

    drop_in(plant, "typo.toml").write_text('identty = "x"\n')
    with the_bug():
        # The machine may take the bound away by itself once, but not each time.
        for _ in range(3):
            assert bound_before_a_suspend() == UNBOUNDED
            subprocess.run([*hook, "post"], check=False)
            plant.wait_until("press", "SYNCED")


@known_bug("unquoted-name-read-as-number")
def test_a_name_without_quotes_is_kept_or_refused(plant):
    drop_in(plant, "name.toml").write_text("name = 1.10\n")
    agent = plant.start(PREFIX / "bin/cotime-guest", "--config", plant.folder / "settings.toml",
                        "--regions", plant.regions, "--clock", plant.clock("press"),
                        "--state", plant.folder / "press")
    wait_for(lambda: agent.poll() is not None or plant.clock("press").exists(), 20, "start or refusal")
    with the_bug():
        assert agent.poll() == 2 or (plant.regions / "guest-1.10").exists()


@known_bug("fifo-drop-in-hangs-start")
def test_a_fifo_among_the_drop_ins_is_refused_or_passed_over(plant):
    os.mkfifo(drop_in(plant, "pipe.toml"))
    plant.start_daemon("off", "--config", plant.folder / "settings.toml")
    with the_bug():
        wait_for(lambda: plant.daemon.poll() == 2 or (plant.regions / "ring").exists(), 5, "start or refusal")
