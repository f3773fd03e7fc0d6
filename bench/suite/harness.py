"""The build that is measured, and how its benchmark programs are run."""

import json
import os
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Rig:
    prefix: Path  # The build tree or installation that is measured.
    out: Path  # This case's own folder.
    seconds: float | None = None  # For the cases whose length may be chosen.
    tools: Path = SOURCE / "build"  # This checkout's build, whose programs load and watch a host.
    packaged_weight: bool = False  # Of a full host's daemon.
    real_time: str = "none"  # Who on a full host may take a real-time priority: none, daemon or all.

    def with_library(self) -> dict[str, str]:
        """An environment in which one of the tools uses the measured release's library."""
        return {"LD_PRELOAD": str(self.prefix / "lib/libcotime.so")}


def scratch_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


@contextmanager
def on_cores(chosen: Sequence[int]) -> Iterator[None]:
    """For this process, and what it starts meanwhile."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, chosen)
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def json_from(*command: str | Path) -> Any:
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def floor(program: str) -> Any:
    """A floor belongs to the machine, so this checkout's program measures it for any build."""
    return json_from(SOURCE / "build/bench" / program)
