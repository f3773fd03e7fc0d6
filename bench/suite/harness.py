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
    # For a full host, in place of the case's own choice:
    packaged_weight: bool | None = None
    real_time: str | None = None  # Who may take a real-time priority: none, daemon or all.

    def tool(self, name: str) -> list[str]:
        """The command that runs one of the tools on the measured release's library."""
        return ["env", f"LD_PRELOAD={self.prefix}/lib/libcotime.so", f"{self.tools}/bench/{name}"]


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
