#!/usr/bin/env python3
"""An operator's mishaps beside a standby. After each it prints what the tools say, and what guests read.

    unshare --mount mishaps.py BUILD OLD TOOLS FOLDER [CASE]...
"""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGTERM

from host import Host, raw_ns, wait_for

BUILD, OLD, TOOLS, FOLDER = map(Path, sys.argv[1:5])


def tell(host: Host, when: str) -> None:
    status = host.ask("status")
    readings = [host.ask("now", guest=guest) for guest in host.agents]
    print(f"  {when}: served by {status.get('served_by')}, standby {status.get('standby', {}).get('state')},",
          f"doctor {host.tool('doctor').returncode}, guests",
          [f"{now.get('status')}/{now.get('tai_status')}" for now in readings],
          "ended:", [name for name, process in host.running.items() if process.poll() is not None],
          flush=True)


def zero(file: Path) -> None:
    with file.open("r+b") as opened:
        opened.write(bytes(file.stat().st_size))


def replace(file: Path) -> None:
    shutil.copy(file, file.with_name("copy"))
    file.with_name("copy").rename(file)


def restart(host: Host, role: str, *wrapper: str, build: Path | None = None) -> None:
    host.end(role, SIGTERM)
    host.start(role, *wrapper, build=build, seconds=1.5)


def poll_on_a_core(host: Host) -> None:
    host.settings |= {"--mode": "poll", "--cpu": str(max(os.sched_getaffinity(0)))}
    restart(host, "daemon")
    restart(host, "standby")


def suspend(host: Host) -> None:
    for phase in ["pre", "post"]:
        subprocess.run([BUILD / "bin/cotime-host", "--regions", host.regions, "--state", host.folder / "host",
                        "--sleep-hook", phase], check=True, timeout=10)
        tell(host, phase)


def remove(host: Host) -> None:
    print("  in use:", host.tool("provision", "own", "--remove").returncode, end="")
    host.end("own")
    del host.agents["own"]
    print(", unused:", host.tool("provision", "own", "--remove").returncode)


# These may also happen while the daemon is dead.
LOSSES: dict[str, Callable[[Host], object]] = {
    "folder-deleted": lambda host: shutil.rmtree(host.regions, ignore_errors=True),
    "folder-moved": lambda host: (host.regions.rename(host.folder / "moved"),
                                  host.regions.mkdir(exist_ok=True)),
    "folder-covered": lambda host: subprocess.run(["mount", "-t", "tmpfs", "none", host.regions], check=True),
    "notes-deleted": lambda host: (host.regions / "daemon.notes").unlink(),
    "notes-cut": lambda host: os.truncate(host.regions / "daemon.notes", 0),
    "notes-zeroed": lambda host: zero(host.regions / "daemon.notes"),
    "socket-deleted": lambda host: (host.regions / "daemon.sock").unlink(),
    "ring-replaced": lambda host: replace(host.regions / "ring"),
    "remove": remove,
    "suspend": suspend,
}
CASES = LOSSES | {f"{name}-alone": loss for name, loss in LOSSES.items()} | {
    "few-files": lambda host: restart(host, "standby", "prlimit", "--nofile=9:9"),
    "other-user": lambda host: restart(host, "standby", "setpriv", "--reuid=65534", "--regid=65534",
                                       "--clear-groups"),
    "old-daemon": lambda host: restart(host, "daemon", build=OLD),
    "poll": poll_on_a_core,
}


def try_case(host: Host, name: str) -> None:
    assert host.start("daemon") and host.start("standby")
    host.boot("own", "own")
    host.boot("shared", "auto")
    assert wait_for(host.is_synced)
    alone = name.endswith("-alone")
    time.sleep(0.5)
    if alone:
        host.end("daemon")
    CASES[name](host)
    time.sleep(2.5)
    tell(host, "after it")
    if alone:
        host.start("daemon")
        time.sleep(2)
        tell(host, "with a daemon")
    host.end("daemon")
    time.sleep(2.5)
    tell(host, "daemon killed")
    host.start("daemon")
    time.sleep(2)
    tell(host, "new daemon")


def main() -> None:
    for name in sys.argv[5:] or CASES:
        print(name)
        with Host(BUILD, TOOLS, FOLDER / f"{name}-{raw_ns()}") as host:
            try_case(host, name)


if __name__ == "__main__":
    main()
