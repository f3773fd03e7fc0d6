"""One host of real programs, with a mock system clock, and guests that are processes."""

import json
import mmap
import os
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
UTC_AT_BOOT = 1_790_000_000 * 10**9
TAI_AT_BOOT = UTC_AT_BOOT + 37 * 10**9


def raw_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


def wait_for(condition: Callable[[], Any], seconds: float = 10) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.02)
    return True


def compile_tools(build: Path, folder: Path) -> None:
    root = HERE.parents[1]
    compiler: list[Any] = ["c++", "-std=c++20", "-O2"]
    subprocess.run([*compiler, HERE / "recorder.cpp", "-I", root / "include", "-L", build / "lib", "-lcotime",
                    "-o", folder / "recorder"], check=True)
    subprocess.run([*compiler, "-shared", "-fPIC", root / "tests/daemon/utc/other_host.cpp",
                    "-o", folder / "other_host.so"], check=True)


class Host:
    def __init__(self, build: Path, tools: Path, folder: Path) -> None:
        self.build, self.tools, self.folder = build, tools, folder
        self.regions = folder / "regions"
        self.regions.mkdir(parents=True)
        self.settings = {"--reference": "raw", "--steering-limit-ppm": "1", "--metrics": "off"}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.agents: dict[str, list[Any]] = {}
        # The host's tools need it too, since `cotime mark` dates its marker by the reference.
        self.mock_clock = {"LD_PRELOAD": str(tools / "other_host.so"), "OTHER_UTC": f"{UTC_AT_BOOT} 0",
                           "OTHER_UPSETS": str(folder / "upsets")}
        (folder / "upsets").write_bytes(bytes(32))
        with (folder / "upsets").open("r+b") as file:
            self.upsets = memoryview(mmap.mmap(file.fileno(), 32)).cast("q")

    def __enter__(self) -> "Host":
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.running.values():
            process.kill()
            process.wait()

    def spawn(self, name: str, *command: Any, **environment: Any) -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            self.running[name] = subprocess.Popen(command, stderr=log, env=os.environ | environment)

    def start(self, role: str, *wrapper: Any, build: Path | None = None, seconds: float = 5) -> bool:
        """Starts "daemon" or "standby", and says whether it told its supervisor that it is ready."""
        address = f"{self.folder}-{raw_ns()}"
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as supervisor:
            supervisor.bind(f"\0{address}")
            supervisor.settimeout(0.05)
            self.spawn(role, *wrapper, (build or self.build) / "bin/cotime-host", "--regions", self.regions,
                       "--state", self.folder / "host", "--time-source", "off",
                       *(word for pair in self.settings.items() for word in pair),
                       *([] if build else ["--may-change-epoch"]),  # 0.7.0 does not have it.
                       *(["--standby"] if role == "standby" else []),
                       NOTIFY_SOCKET=f"@{address}", **self.mock_clock)
            end = time.monotonic() + seconds
            while time.monotonic() < end and self.running[role].poll() is None:
                with suppress(TimeoutError):
                    if b"READY=1" in supervisor.recv(256):
                        return True
        return False

    def end(self, name: str, signal: int = 9) -> None:
        self.running[name].send_signal(signal)
        self.running.pop(name).wait(20)

    def boot(self, guest: str, oscillator: str, build: Path | None = None) -> None:
        self.agents[guest] = [(build or self.build) / "bin/cotime-guest", "--regions", self.regions, "--name",
                              guest,
                              "--clock", self.clock(guest), "--state", self.folder / guest / "state",
                              "--oscillator", oscillator]
        self.clock(guest).parent.mkdir(exist_ok=True)
        self.spawn(guest, *self.agents[guest])

    def clock(self, guest: str) -> Path:
        return self.folder / guest / "clock"

    def tool(self, *words: Any, guest: str | None = None) -> subprocess.CompletedProcess[str]:
        place = ["--clock", self.clock(guest)] if guest else ["--regions", self.regions]
        return subprocess.run([self.build / "bin/cotime", *words, *place], capture_output=True, text=True,
                              env=os.environ | ({} if guest else self.mock_clock), timeout=30, check=False)

    def ask(self, *words: Any, guest: str | None = None) -> Any:
        return json.loads(self.tool(*words, "--json", guest=guest).stdout or "{}")

    def is_synced(self) -> bool:
        return all(self.ask("now", guest=guest).get("tai_status") == "SYNCED" for guest in self.agents)
