#!/usr/bin/env python3
"""Sets up one machine of a cell as docs/guide/cell.md says, with no systemd, and strikes its daemon.

The settings are read from that page. Unless it is told to rehearse, chronyd STEERS THIS MACHINE'S CLOCK.

    node.py --tools T --logs L --state S --memory M VERB [ARGUMENT]...

T holds cotime's bin/ and lib/, `axis`, and Debian's chrony unpacked. M is a folder in /dev/shm.
Each verb is a method of Node. `rehearse` shows their order, and report.py reads the logs.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PAGE = HERE.parents[1] / "docs/guide/cell.md"


def files_on_page(path: str) -> list[str]:
    return re.findall(rf"cat > {path} <<'END'\n(.*?)END", PAGE.read_text(), re.DOTALL)


class Node:
    def __init__(self, tools: Path, logs: Path, state: Path, memory: Path, rehearsal: bool) -> None:
        self.tools, self.logs, self.state, self.memory, self.rehearsal = tools, logs, state, memory, rehearsal
        self.regions = memory / "regions"
        for folder in logs, state / "bin", memory / "pids":
            folder.mkdir(parents=True, exist_ok=True)
        os.environ["PATH"] = f"{state}/bin:{tools}/bin:{tools}/usr/bin:{os.environ['PATH']}"
        os.environ["LD_LIBRARY_PATH"] = f"{tools}/lib:{tools}/usr/lib/x86_64-linux-gnu"

    def _launch(self, name: str, *command: str | Path, **environment: str) -> None:
        with (self.logs / f"{name}.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                       env={**os.environ, **environment}, start_new_session=True)
        (self.memory / "pids" / name).write_text(str(process.pid))

    def _pid(self, name: str) -> int:
        return int((self.memory / "pids" / name).read_text())

    def _end(self, name: str, how: signal.Signals = signal.SIGKILL) -> None:
        pid = self._pid(name)
        (self.memory / "pids" / name).unlink()
        try:
            os.killpg(pid, how)
            stat = Path(f"/proc/{pid}/stat")
            while stat.read_text().rpartition(") ")[2][0] != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1:
                time.sleep(0.002)
        except (ProcessLookupError, FileNotFoundError):
            pass

    def _chronyd(self, settings: str) -> None:
        if (self.memory / "pids/chronyd").exists():
            self._end("chronyd", signal.SIGTERM)
        (self.memory / "chronyd.pid").unlink(missing_ok=True)
        Path("/run/chrony").mkdir(exist_ok=True)  # Outside its unit, the daemon asks chronyd only after this.
        ours = (f"pidfile {self.memory}/chronyd.pid\nbindcmdaddress /\nlogdir {self.logs}\nlogbanner 0\n"
                "log tracking measurements\n")
        (self.state / "chrony.conf").write_text(settings + ours)
        shutil.copy(self.state / "chrony.conf", self.logs)
        wrapper = self.state / "bin/chronyd"  # The doctor runs it too.
        command = f"{self.tools}/usr/sbin/chronyd -f {self.state}/chrony.conf"
        wrapper.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
        wrapper.chmod(0o755)
        self._launch("chronyd", wrapper, "-d", "-u", "root", *["-x"] * self.rehearsal)

    def _server(self, name: str, *role: str) -> None:
        self._launch(name, "cotime-host", "--config", self.state / "cell.toml", "--regions", self.regions,
                     "--state", self.state / "host", "--identity", os.uname().nodename, *role)

    def mark(self, label: str) -> None:
        """What follows in the logs is put down to this."""
        with (self.logs / "marks").open("a") as marks:
            print(f"{time.time():.3f} {label}", file=marks)

    def source(self, network: str) -> None:
        self._chronyd(files_on_page("/etc/chrony/chrony.conf")[0].replace("192.0.2.0/24", network))

    def follow(self, server: str, poll: str = "") -> None:
        settings = files_on_page("/etc/chrony/chrony.conf")[1].replace("server clock", f"server {server}")
        if poll:
            settings = re.sub(r"(minpoll|maxpoll) \d+", rf"\1 {poll}", settings)
        self._chronyd(settings.replace("/var/lib/chrony", str(self.state)))

    def serve(self) -> None:
        (self.state / "cell.toml").write_text(files_on_page("/etc/cotime/host.conf.d/cell.toml")[0])
        self._server("daemon")
        self._server("standby", "--standby")

    def guests(self, *names: str) -> None:
        """A rehearsal's kernel has no TAI offset, and its cores are not the axes' own."""
        priority = [] if self.rehearsal else ["chrt", "--fifo", "80"]
        for name in names:
            clock = self.memory / name / "clock"
            for folder in clock.parent, self.state / name:
                folder.mkdir(exist_ok=True)
            self._launch(f"agent-{name}", "cotime-guest", "--regions", self.regions, "--name", name,
                         "--identity", name, "--clock", clock, "--state", self.state / name,
                         "--transport", "lane", COTIME_WATCHDOG="1")
            self._launch(f"axis-{name}", *priority, self.tools / "axis", clock,
                         "utc" if self.rehearsal else "tai")

    def probe(self, port: str, *peers: str) -> None:
        self._launch("probe", sys.executable, HERE / "probe.py", port, *peers)

    def strike(self, scale: str = "1") -> None:
        """The daemon's failures, in 65 s. No watchdog ends the hang."""
        def rest(seconds: float) -> None:
            time.sleep(seconds * float(scale))

        self.mark("quiet")
        rest(15)
        self.mark("kill")
        self._end("daemon")
        self._server("daemon")
        rest(6)
        self.mark("hang")
        os.kill(self._pid("daemon"), signal.SIGSTOP)
        rest(5)
        os.kill(self._pid("daemon"), signal.SIGCONT)
        rest(4)
        self.mark("absence")
        self._end("daemon")
        rest(30)
        self._server("daemon")
        rest(5)

    def boot(self, server: str, poll: str, *names: str) -> None:
        """Everything starts at once, with the drift file that a host has once it has run for an hour."""
        self.mark("boot")
        shutil.rmtree(self.memory)
        (self.memory / "pids").mkdir(parents=True)
        frequency, skew = (self.logs / "tracking.log").read_text().splitlines()[-1].split()[4:6]
        (self.state / "chrony.drift").write_text(f"{frequency} {skew}\n")
        self.follow(server, poll)
        self.serve()
        self.guests(*names)

    def record(self) -> None:
        """What an operator would ask."""
        regions = f"--regions {self.regions}"
        commands = ["chronyc -h 127.0.0.1 -n tracking", f"cotime doctor --cell {regions}",
                    f"cotime events --utc --last 0 {regions}", f"cotime status {regions}",
                    "head -1 /proc/stat"]
        with (self.logs / "record.log").open("a") as log:
            for command in commands:
                done = subprocess.run(command, shell=True, capture_output=True, text=True)
                for file in log, sys.stdout:
                    print(f"{time.time():.0f} $ {command}\n{done.stdout}{done.stderr}", file=file)

    def stop(self) -> None:
        self.mark("end")
        for name in sorted(os.listdir(self.memory / "pids"), key=lambda name: not name.startswith("axis")):
            self._end(name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for folder in "tools", "logs", "state", "memory":
        parser.add_argument(f"--{folder}", type=Path, required=True)
    parser.add_argument("--rehearsal", action="store_true", help="leave the machine's clock alone")
    parser.add_argument("verb", choices=[name for name in vars(Node) if not name.startswith("_")])
    parser.add_argument("arguments", nargs="*")
    given = parser.parse_args()
    node = Node(given.tools, given.logs, given.state, given.memory, given.rehearsal)
    getattr(node, given.verb)(*given.arguments)


if __name__ == "__main__":
    main()
