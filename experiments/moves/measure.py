"""How long an axis on TAI stops, in its VM's own running time, at each of ten live migrations.

    PYTHONPATH=tests/support:tests/packaging \\
        python3 experiments/moves/measure.py build/packages [--consent-of-vm]

A new QEMU has to translate all of the guest's code again, which no hardware does. So ten marked pauses
follow, which the guest recovers from in the same way, but in a QEMU that has that code.

Release 0.7.0's hosts have no `may_change_epoch`, so give its packages the option. It needs three quiet cores.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from moving_axis import image_with_axis, power_on_cell, start_axis, stops

MOVES = 10
PAUSES = 10


def measure(packages: Path, consent_of_vm: bool, stack: contextlib.ExitStack) -> dict[str, Any]:
    shared = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cotime-")))
    shared.chmod(0o777)

    def start(command: list[Any], **options: Any) -> "subprocess.Popen[Any]":
        process = stack.enter_context(subprocess.Popen([str(word) for word in command], **options))
        stack.callback(process.kill)
        return process

    settings = "steering_limit_ppm = 10\n" + ("" if consent_of_vm else "may_change_epoch = true")
    here, there = power_on_cell(start, shared,
                                f"mkdir -p /etc/cotime/host.conf.d; cd /etc/cotime/host.conf.d;"
                                f"echo '{settings}' >cell.toml", packages)
    image = image_with_axis(shared / "image", packages)
    image.enable("cotime-guest")
    here.define_linux("press", image.pack(), None)
    here.cotime("attach", "press", *(["--may-change-epoch"] if consent_of_vm else []))
    shell = here.boot("press")
    shell.attempt("systemctl is-system-running --wait; udevadm settle")
    start_axis(shell, 1000)
    time.sleep(2)
    stated = 0
    for move in range(MOVES):
        here.virsh("migrate", "--live", "--unsafe", "--persistent", "--undefinesource", "press", there.uri,
                   f"unix://{shared}/migration-{move}")
        here, there = there, here
        time.sleep(1.5)  # A command would take the VM's one CPU from its recovery.
        shell = here.shell()
        stated += json.loads(shell.attempt("cotime status --json")[0]).get("uses_stated_rate", False)
    starts = stops(shell)
    pairs = list(zip(starts, starts[1:]))
    for _ in range(PAUSES):
        here.run("sh", "-ec", "virsh suspend press; cotime mark press; virsh resume press; sleep 0.7")
    paused = stops(shell)[len(starts):]
    return {"at_moves_ms": [round(now["stop_ns"] / 1e6) for last, now in pairs
                            if now["epoch"] != last["epoch"]],
            "between_ms": [round(now["stop_ns"] / 1e6) for last, now in pairs
                           if now["epoch"] == last["epoch"]],
            "at_pauses_ms": [round(now["stop_ns"] / 1e6) for now in paused],
            "ticks_twice": sum(now["to_ns"] <= now["from_ns"] for now in starts), "with_stated_rate": stated}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("packages", type=Path)
    parser.add_argument("--consent-of-vm", action="store_true")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack, contextlib.redirect_stdout(sys.stderr):
        result = measure(arguments.packages.resolve(), arguments.consent_of_vm, stack)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
