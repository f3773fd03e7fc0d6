"""The programs of a run by hand. Each guest's are in one session, which is a scheduling group as a VM is."""

import ctypes
import os
import shlex
import signal
import subprocess
import time
from contextlib import suppress

PR_SET_CHILD_SUBREAPER = 36
# Root keeps its files, but can no longer raise a priority.
UNPRIVILEGED = ["prlimit", "--rtprio=0", "--nice=0"]
UNPRIVILEGED += ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.getuid() == 0)
# In place of the units' LimitRTPRIO, since a test may not raise its own limits everywhere.
REAL_TIME = [word.replace("--bounding-set=-all", "--bounding-set=-all,+sys_nice") for word in UNPRIVILEGED]


def now_ns():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class Session:
    """No process can join another's session, so a shell in it does the launching. We adopt its children."""

    def __init__(self):
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
        self.shell = subprocess.Popen(["bash", "--norc"], start_new_session=True, **pipes)

    def launch(self, command, log, environment):
        line = f"{shlex.join(map(str, [*environment, *command]))} </dev/null >>{shlex.quote(str(log))} 2>&1"
        self.shell.stdin.write(f"(set -m; {line} & echo -n $!); echo\n")

    def launched(self):
        return int(self.shell.stdout.readline())

    def close(self):
        self.shell.communicate()


class Program:
    """A process group that is off or stopped while any fault says so."""

    def __init__(self, session, command, cores, log, guest=None):
        self.session, self.command, self.log, self.guest = session, command, log, guest
        self.pid, self.off, self.stopped = None, 0, 0
        self.cores, self.launched_ns = set(cores), None
        self.environment = []
        self.alone = False  # As with KillMode=process, its helpers are left to end by themselves.
        self.left = []  # The groups that they were in.

    def send(self, number):
        with suppress(ProcessLookupError):
            (os.kill if self.alone and self.off else os.killpg)(self.pid, number)

    def exit_code(self):
        ended = os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return ended and (ended.si_status if ended.si_code == os.CLD_EXITED else -ended.si_status)

    def is_wrapper(self):
        with open(f"/proc/{self.pid}/comm") as name:
            return not name.read().startswith("cotime")

    def reap(self):
        with suppress(ChildProcessError):
            while True:
                os.waitpid(self.pid if self.alone else -self.pid, 0)
        if self.alone:
            self.left.append(self.pid)
            with suppress(ProcessLookupError):
                os.killpg(self.pid, signal.SIGCONT)
        self.pid = None

    def sweep(self):
        """Ends the helpers of its earlier launches, and says whether any was still alive."""
        alive = False
        while self.left:
            group = self.left.pop()
            with suppress(ChildProcessError):
                while os.waitpid(-group, os.WNOHANG)[0]:
                    pass
                alive = True
                os.killpg(group, signal.SIGKILL)
        return alive

    def strays(self):
        """Whether a thread may run on a core that the program was not given. The first is taskset's too."""
        threads = {int(name) for name in os.listdir(f"/proc/{self.pid}/task")} - {self.pid}
        with suppress(ProcessLookupError):
            return any(os.sched_getaffinity(thread) - self.cores for thread in threads)
        return False


def follow(programs, ending=signal.SIGKILL):
    """Brings them to the state that the faults ask for, all at once, since on a full host each is slow."""
    running = [program for program in programs if program.pid]
    for program in running:
        program.send(ending if program.off else signal.SIGSTOP if program.stopped else signal.SIGCONT)
    for program in running:
        if program.off:
            program.reap()
    due = [program for program in programs if not (program.pid or program.off or program.stopped)]
    for program in due:
        program.launched_ns = now_ns()
        cores = ",".join(map(str, program.cores))
        program.session.launch(["taskset", "-c", cores, *program.command], program.log, program.environment)
    for program in due:
        program.pid = program.session.launched()
    for program in due:  # Among 64 guests to a core, the wrappers alone can take seconds.
        while program.alone and program.is_wrapper() and program.exit_code() is None:
            time.sleep(0.002)


def restart(programs, ending=signal.SIGKILL):
    for change in (1, -1):
        for program in programs:
            program.off += change
        follow(programs, ending)
