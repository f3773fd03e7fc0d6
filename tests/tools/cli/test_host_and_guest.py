"""The commands on a host that also has an agent of its own, with the default paths."""

import subprocess

import pytest
from prerequisites import require_root
from rig import PREFIX, wait_for

REGIONS = "/dev/shm/cotime"
OWN_FOLDERS = "for folder in /run /dev/shm /var/lib; do mount -n -t tmpfs tmpfs $folder; done; echo; exec cat"


class Machine:
    """It has its own mounts, so the default paths are not those of the machine that runs the test."""

    def __init__(self, plant):
        self.plant = plant
        holder = plant.start("unshare", "--mount", "sh", "-ec", OWN_FOLDERS, stdin=subprocess.PIPE,
                             stdout=subprocess.PIPE)
        assert holder.stdout.readline()
        self.enter = "nsenter", "--mount", "--target", str(holder.pid)
        self.start("cotime-host", "--metrics", "off")
        wait_for(lambda: self.ask("status", "--regions", REGIONS).returncode == 0, 20, "regions")

    def start(self, program, *arguments):
        return self.plant.start(*self.enter, PREFIX / "bin" / program, *arguments)

    def boot(self, name, clock, *flags):
        agent = self.start("cotime-guest", "--regions", REGIONS, "--name", name, "--clock", clock, *flags)
        assert self.ask("wait", "--clock", clock, "--timeout", "30").returncode == 0
        return agent

    def ask(self, *words):
        return subprocess.run([*self.enter, PREFIX / "bin/cotime", *words], capture_output=True, text=True,
                              timeout=60, check=False)


@pytest.fixture
def machine(plant, monkeypatch, tmp_path):
    require_root()
    monkeypatch.delenv("COTIME_CLOCK", raising=False)
    monkeypatch.setenv("LIBVIRT_DEFAULT_URI", f"qemu+unix:///system?socket={tmp_path}/no-libvirt")
    return Machine(plant)


def test_no_command_clears_a_host_whose_other_guest_has_lost_its_time(machine):
    machine.boot("node", "/run/cotime/clock")
    press = machine.boot("press", "/run/press/clock", "--state", "/var/lib/press", "--max-unchecked-s", "1")
    machine.plant.kill(press)
    wait_for(lambda: machine.ask("audit", "press", "--since", "1s").returncode == 1, 30, "bad verdict")

    for words, code in ((["doctor"], 1), (["top", "--once"], 1), (["audit", "--since", "1s"], 1),
                        (["events"], 0)):
        answer = machine.ask(*words)
        assert answer.returncode == code and "press" in answer.stdout, answer
        assert answer.stderr.count("--clock /run/cotime/clock") == 1, answer

    for words in ["doctor", "--cell"], ["status"]:
        answer = machine.ask(*words, "--json")
        assert '"side":"guest"' in answer.stdout and f"--regions {REGIONS}" in answer.stderr, answer
    own = machine.ask("status", "--clock", "/run/cotime/clock", "--json")
    assert '"side":"guest"' in own.stdout and not own.stderr, own
