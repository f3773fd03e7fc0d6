"""Asks an agent about its calibration."""

import json
import subprocess

from rig import PREFIX


def ask(plant, verb):
    command = [PREFIX / "bin/cotime", "calibration", verb, "--json", "--clock", plant.clock("press")]
    result = subprocess.run(command, capture_output=True, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else {}
