"""The build that is measured, and how its benchmark programs are run."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Rig:
    prefix: Path  # A build tree, made with -DCOTIME_TESTS=ON.
    out: Path  # This case's own folder.


@dataclass(frozen=True)
class Variant:
    """Where a setting is None, the build's own default holds."""

    transport: str | None = None
    host_mode: str | None = None
    max_unchecked_s: str | None = None  # By hand only.


# Most goals are measured both ways.
WAYS = {"ring": Variant(transport="ring"), "default": Variant()}


def json_from(*command: str | Path) -> Any:
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def floor(program: str) -> Any:
    """A floor belongs to the machine, so this checkout's program measures it for any build."""
    return json_from(SOURCE / "build/bench" / program)
