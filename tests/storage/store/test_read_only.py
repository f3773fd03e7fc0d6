"""A whole copy on a disk that has gone read-only is still the starting guess."""

import shutil

import pytest
from asking import ask
from prerequisites import require_root
from rig import PREFIX, wait_for


@pytest.mark.parametrize("kept, lost", [("press", "host"), ("host", "press")])
def test_a_read_only_copy_is_read_when_the_other_is_lost(plant, kept, lost):
    def start(program, state, *flags):
        mount = f"mount -o bind,ro {plant.folder / kept} {plant.folder / kept}"
        plant.start("unshare", "--mount", "sh", "-c", f'{mount} && exec "$@"', "sh", PREFIX / "bin" / program,
                    "--regions", plant.regions, "--state", plant.folder / state, *flags)

    require_root()
    plant.start_daemon()
    plant.boot("press")
    saved = wait_for(lambda: ask(plant, "save"), 30, "save")
    for process in plant.processes:
        plant.kill(process)
    shutil.rmtree(plant.folder / lost)
    (plant.regions / "guest-press").unlink()
    start("cotime-host", "host", "--metrics", "off")
    start("cotime-guest", "press", "--name", "press", "--clock", plant.clock("press"))
    assert wait_for(lambda: ask(plant, "show"), 20, "a record")["started_from"] >= saved["version"]
