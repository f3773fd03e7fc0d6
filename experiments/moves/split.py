"""Where the time of an axis's stop goes at a live migration, and what a loop with no cotime loses there.

    cc -O2 -Iinclude experiments/moves/probe.c -Lbuild/lib -lcotime -o probe
    PYTHONPATH=tests/support:tests/packaging python3 experiments/moves/split.py build/packages probe CASE...

Each case gets one move in turn, three times over. A line has all the probe's stops of over 5 ms. The
move's own begins 1.8 to 2.6 s before the probe's end, which is its `ago`.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from image import Image
from moving_axis import power_on_cell

ROUNDS = 3
SETTINGS = ("mkdir -p /etc/cotime/host.conf.d; cd /etc/cotime/host.conf.d;"
            "printf 'steering_limit_ppm = 10\\nmay_change_epoch = true\\n' >cell.toml")
WEIGHT = "/sys/fs/cgroup/cotime.slice/cpu.weight"
# The probe's arguments, what is done before it, and how that is undone.
CASES = {
    "floor": ("plain 0", "systemctl stop cotime-guest", "systemctl start cotime-guest"),
    "floor-fifo": ("plain 80", "systemctl stop cotime-guest", "systemctl start cotime-guest"),
    "bystander": ("plain 0", ":", ":"),
    "bystander-fifo": ("plain 80", ":", ":"),
    "axis": ("axis 0", ":", ":"),
    "axis-fifo": ("axis 80", ":", ":"),
    "watched": ("watched 0", ":", ":"),
    "watched-fifo": ("watched 80", ":", ":"),
    "axis-unweighted": ("axis 0", f"echo 100 >{WEIGHT}", f"echo 10000 >{WEIGHT}"),
}


def measure(packages: Path, probe: Path, agent: Path | None, cases: list[str],
            stack: contextlib.ExitStack) -> None:
    shared = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cotime-")))
    shared.chmod(0o777)

    def start(command: list[Any], **options: Any) -> "subprocess.Popen[Any]":
        process = stack.enter_context(subprocess.Popen([str(word) for word in command], **options))
        stack.callback(process.kill)
        return process

    here, there = power_on_cell(start, shared, SETTINGS, packages)
    image = Image(shared / "image", release=packages)
    shutil.copy(probe, image.root / "usr/bin/probe")
    if agent:
        shutil.copy(agent, image.root / "usr/bin/cotime-guest")
    image.enable("cotime-guest")
    here.define_linux("press", image.pack(), None)
    here.cotime("attach", "press")
    shell = here.boot("press")
    shell.attempt("systemctl is-system-running --wait; udevadm settle")
    for move, case in enumerate(cases * ROUNDS):
        arguments, before, after = CASES[case]
        shell.sh(f"cotime wait --timeout 20 && {before}")
        shell.sh(f"probe {arguments} >/run/stops & echo $! >/run/probe")
        time.sleep(0.7)
        here.virsh("migrate", "--live", "--unsafe", "--persistent", "--undefinesource", "press", there.uri,
                   f"unix://{shared}/migration-{move}")
        here, there = there, here
        time.sleep(1.5)
        shell = here.shell()
        lines = shell.sh("read p </run/probe; kill $p; while [ ! -s /run/stops ]; do sleep 0.1; done;"
                         "cat /run/stops")
        stops = [json.loads(line) for line in lines.splitlines()]
        print(json.dumps({"case": case, "stops": stops}), file=sys.__stdout__, flush=True)
        shell.sh(after)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("packages", type=Path)
    parser.add_argument("probe", type=Path)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--agent", type=Path, help="in place of the package's")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack, contextlib.redirect_stdout(sys.stderr):
        measure(arguments.packages.resolve(), arguments.probe, arguments.agent, arguments.cases, stack)


if __name__ == "__main__":
    main()
