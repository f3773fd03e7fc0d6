#!/usr/bin/python3
"""compare.py's table for a controller that never yields, in an emulated guest with Debian 12's kernel.

    COTIME_PREFIX=BUILD PYTHONPATH=tests/support:tests/packaging in_vm.py [SECONDS [REPEATS]]

It needs the packages. The emulator makes every delay longer, so only the ratios carry over.
"""

import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from compare import tabulate  # type: ignore[import]
from image import Image  # type: ignore[import]
from rig import PREFIX, daemon_command  # type: ignore[import]
from vm import Vm, provision  # type: ignore[import]

ALWAYS = "chrt -f -p 98 $(grep -l cotime-timing /proc/[0-9]*/task/*/comm | cut -d / -f 5)"


def main(seconds: str = "10", repeats: str = "3") -> None:
    with contextlib.ExitStack() as stack:
        def start(command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
            process = subprocess.Popen([str(word) for word in command], **options)
            stack.callback(process.wait)
            stack.callback(process.kill)
            return process

        def trial(controller: str, oscillator: str, way: str) -> dict[str, int]:
            settings = f'oscillator = "{oscillator}"\\nrescue_priority = {99 if way == "rescued" else 0}\\n'
            with contextlib.redirect_stdout(None):
                vm.sh(f"printf '{settings}' >/etc/cotime/guest.conf.d/trial.toml")
                vm.sh(f"systemctl restart cotime-guest; sleep 6; {ALWAYS if way == 'always' else ':'}")
                result: dict[str, int] = json.loads(
                    vm.sh(f"chrt -f 70 controller_experiment {controller} {seconds}"))
            return result

        folder, regions = (Path(stack.enter_context(tempfile.TemporaryDirectory(dir=place)))
                           for place in (None, "/dev/shm"))
        image = Image(folder / "image")
        image.declare_pauses_marked()
        image.copy("usr/bin/chrt")
        shutil.copy(PREFIX / "experiments/controller_experiment", image.root / "usr/bin")
        start(daemon_command(regions, folder))
        vm = Vm(start, image.pack(), folder, *provision(regions, "pmem"))
        vm.sh("echo -1 >/proc/sys/kernel/sched_rt_runtime_us")
        tabulate(trial, ["spin"], int(seconds), int(repeats))


if __name__ == "__main__":
    main(*sys.argv[1:])
