"""The guide's commands work as they are written, from an installation."""

import os
import re
import signal
import subprocess
import tempfile
from contextlib import suppress
from pathlib import Path
from statistics import median

from rig import SOURCE


def blocks(language):
    guide = (SOURCE / "docs/guide/first-steps.md").read_text()
    return re.findall(f"```{language}\n(.*?)```", guide, re.DOTALL)


def test_the_guide_gets_two_guests_firing_together(tmp_path):
    subprocess.run(["cmake", "--install", os.environ["COTIME_PREFIX"], "--prefix", tmp_path / ".local"],
                   check=True, stdout=subprocess.DEVNULL)
    work = tmp_path / "try"
    work.mkdir()
    [program] = blocks("c")
    (work / "fire.c").write_text(program)
    *steps, clean_up = blocks("sh")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, open(tmp_path / "printed", "w") as printed:
        script = "".join([*steps, "cp ticks ~\n", clean_up])
        script = script.replace("/dev/shm/try", f"{memory}/try").replace("/tmp/try", str(work))
        with subprocess.Popen(["bash", "-exc", script], stdout=printed, start_new_session=True,
                              env=os.environ | {"HOME": str(tmp_path)}) as shell:
            try:
                assert shell.wait(timeout=120) == 0
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(shell.pid, signal.SIGKILL)
        assert not work.exists() and not Path(memory, "try").exists()

    readings = re.findall(r"^[\d.]+ s \+/- .*?  (\w+)", (tmp_path / "printed").read_text(), re.MULTILINE)
    assert readings == ["SYNCED", "SYNCED"]
    ticks = [line.split() for line in (tmp_path / "ticks").read_text().splitlines()]
    assert median(abs(int(press) - int(feeder)) for _, press, feeder in ticks) <= 10_000 + 2 * 1000
