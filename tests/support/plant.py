"""A real daemon and real agents on the real counter, which a test may stop, kill and start again."""

import json
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest
from evidence import scratch_folder
from rig import PREFIX, cotime, wait_for


class Plant:
    def __init__(self, folder, regions):
        self.folder = folder
        self.regions = regions
        self.processes = []
        self.agents = {}
        self.agent_flags = []

    @staticmethod
    def free_address():
        with socket.create_server(("127.0.0.1", 0)) as probe:
            return f"127.0.0.1:{probe.getsockname()[1]}"

    def start(self, *command, **options):
        self.processes.append(subprocess.Popen([str(word) for word in command], **options))
        return self.processes[-1]

    def start_daemon(self, metrics="off", *flags, state=None, **options):
        self.daemon = self.start(PREFIX / "bin/cotime-host", "--regions", self.regions,
                                 "--state", state or self.folder / "host", "--metrics", metrics, *flags,
                                 **options)

    def start_standby(self, *flags, **options):
        self.standby = self.start(PREFIX / "bin/cotime-host", "--standby", "--regions", self.regions, *flags,
                                  **options)

    def wait_for_standby(self, guests):
        """Until it has that many guests, and has looked since this call. See protocol/records/duty.h."""
        def stands_by():
            ready, count = struct.unpack_from("<40xqQ", (self.regions / "daemon.notes").read_bytes())
            return ready > began and count == guests

        began = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        wait_for((self.regions / "daemon.notes").exists, 20, "the daemon's notes")
        wait_for(stands_by, 20, "the standby")

    def start_agent(self, name, *flags, state=None, **options):
        self.agents[name] = self.start(PREFIX / "bin/cotime-guest", "--regions", self.regions, "--name", name,
                                       "--clock", self.clock(name), "--state", state or self.folder / name,
                                       *self.agent_flags, *flags, **options)

    def boot(self, name, *flags, **options):
        self.start_agent(name, *flags, **options)
        self.wait_until(name, "SYNCED")

    @staticmethod
    def kill(process):
        process.kill()
        process.wait()

    def clock(self, name):
        return self.folder / f"{name}.clock"

    def in_guest(self, name, *arguments, expect=0):
        return json.loads(cotime(*arguments, "--clock", self.clock(name), "--json", expect=expect).stdout)

    def on_host(self, *arguments, expect=0):
        return json.loads(cotime(*arguments, "--regions", self.regions, "--json", expect=expect).stdout)

    def wait_for_logs(self):
        """The daemon does not wait for its disk, so guests may be SYNCED before it has a folder of logs."""
        wait_for((self.regions / "events").exists, 20, "folder of logs")

    def hosts_log(self, *arguments):
        self.wait_for_logs()
        return self.on_host("events", *arguments)

    def wait_until(self, name, status):
        """Until the agent, through its control socket, gives that status."""
        def reached():
            command = [PREFIX / "bin/cotime", "status", "--json", "--clock", self.clock(name)]
            result = subprocess.run(command, capture_output=True, check=False)
            return result.returncode == 0 and json.loads(result.stdout)["status"] == status

        wait_for(reached, 20, status)

    @staticmethod
    def let_a_round_fall_due():
        """A silent agent cannot be told from a sleeping one before that. The slowest rate is 8 Hz."""
        time.sleep(0.15)

    def wait_until_readers_hold_over(self, name):
        wait_for(lambda: self.in_guest(name, "now")["status"] == "HOLDOVER", 20, "HOLDOVER")


@pytest.fixture
def plant():
    # Short paths, since chronyd's socket must fit a socket address.
    with scratch_folder() as folder, scratch_folder("/dev/shm") as regions:
        plant = Plant(folder, regions)
        yield plant
        for process in plant.processes:
            plant.kill(process)
        for alias in Path("/dev/shm").glob(f"{regions.name}-*"):  # `cotime provision` makes them.
            alias.unlink()


@pytest.fixture
def short_holdover(plant):
    """A process shares the host's oscillator, and would otherwise stay SYNCED for 30 s without help."""
    plant.agent_flags += ["--max-unchecked-s", 1]
