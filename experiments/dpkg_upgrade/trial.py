"""Has dpkg take a host and its judged guest from 0.7.0 to 0.8.0, in one emulated machine.

    export PYTHONPATH=tests/support:tests/packaging
    /usr/bin/python3 experiments/dpkg_upgrade/trial.py host|guest counted|parallel FOLDER

The first argument says which goes first. A counted machine has one vCPU, and its time is its count of
instructions. A parallel one has three. FOLDER must be new. It gets the stored files of each stage.
"""

import base64
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from image import PACKAGE_NAMES
from installing import image_with_dpkg
from releases import RELEASES
from rig import LIBRARIES, extract_packages, run, wait_for
from vm import Vm, await_bound

MACHINES = {"counted": ("-icount", "shift=0,sleep=off"), "parallel": ("-smp", "3")}
HASH_SETTINGS = "find /etc/cotime -type f | sort | xargs md5sum"


def build_image(folder: Path) -> Path:
    old = extract_packages(folder / "old", "libcotime0", "libcotime-dev", packages=RELEASES["old"])
    image = image_with_dpkg(folder / "image", PACKAGE_NAMES)
    run("cc", "-O2", Path(__file__).with_name("reader.c"), f"-I{old}/usr/include", f"-L{old}/{LIBRARIES}",
        "-lcotime", "-o", folder / "image/root/usr/bin/reader")
    # Busybox's realpath has no -m.
    run("cp", "--remove-destination", "/usr/bin/realpath", folder / "image/root/usr/bin")
    run("sh", "-c", "ls usr/bin/reader usr/bin/realpath | cpio -o -A -H newc -F ../image",
        cwd=folder / "image/root")
    return image


class Reader:
    def __init__(self, vm: Vm, name: str, shift_ns: int = 0) -> None:
        self.vm = vm
        self.name = name
        self.pid = vm.sh(f"reader {shift_ns} >>/tmp/{name} 2>&1 & echo $!; sleep 1")

    def tally(self, stage: str) -> dict[str, int]:
        tally = json.loads(self.vm.sh(f": >/tmp/{self.name}; kill -USR1 {self.pid} && "
                                      f"until test -s /tmp/{self.name}; do sleep 0.1; done; "
                                      f"cat /tmp/{self.name}"))
        print(f"RESULT {self.name}, {stage}: {tally}")
        return tally

    def check(self, stage: str) -> None:
        tally = self.tally(stage)
        assert tally["readings"] > tally["unbounded"] and tally["outside"] == tally["backwards"] == 0


def ask(vm: Vm, command: str) -> Any:
    return json.loads(vm.attempt(f"cotime {command} --json 2>/dev/null")[0])


def stored(vm: Vm, folder: Path) -> dict[str, Any]:
    """What the commands say is stored. The files themselves are copied to the folder."""
    folder.mkdir()
    archive = vm.sh("tar -C /var/lib -cz cotime cotime-host 2>/dev/null | base64")
    subprocess.run(["tar", "-C", folder, "-xz"], input=base64.b64decode(archive), check=True)
    said = {"settings": vm.sh(HASH_SETTINGS), "calibration": ask(vm, "calibration show"),
            "inodes": vm.sh("ls -i /var/lib/cotime*/calibration.db"),
            "guest_events": ask(vm, "events --last 0 --state /var/lib/cotime"),
            "host_events": ask(vm, "events --last 0 --regions /dev/shm/cotime --guest press")}
    (folder / "said.json").write_text(json.dumps(said, indent=1))
    return said


def await_exchanges(vm: Vm) -> None:
    await_bound(vm)
    wait_for(lambda: ask(vm, "status")["since_last_sample_ns"] < 1e9, 60, "exchange")
    vm.sh("sleep 5")


def install(vm: Vm, release: str, *names: str) -> None:
    packages = " ".join(f"/{release}/{name}_*.deb" for name in names)
    assert "goes on serving" not in vm.sh(f"/usr/bin/dpkg --force-depends --install {packages} 2>&1")


def upgrade(vm: Vm, role: str, *others: str) -> None:
    install(vm, "new", f"cotime-{role}", *others)
    await_exchanges(vm)
    for unit in ("host", "standby") if role == "host" else ("guest",):
        assert "0.8.0" in vm.sh(f"/proc/{vm.show(f'cotime-{unit}', 'MainPID')}/exe --version")


def trial(vm: Vm, first: str, folder: Path) -> None:
    vm.write("/etc/cotime/guest.conf.d/press.toml", 'regions = "/dev/shm/cotime"', 'name = "press"',
             "pauses_are_marked = true")
    vm.write("/etc/cotime/host.conf.d/own.toml", 'time_source = "off"')
    vm.write("/etc/systemd/system/cotime-guest.service.d/press.conf", "[Service]", "User=cotime",
             "ExecStartPre=",
             "ExecStartPre=-+/usr/libexec/cotime/state-folder %N /var/lib/cotime cotime 0755")
    install(vm, "old", "cotime-host", "cotime-tools", "libcotime0")
    install(vm, "old", "cotime-guest")
    vm.sh("for role in host guest; do echo '# edited' >>/etc/cotime/$role.toml; done")
    await_exchanges(vm)
    reader = Reader(vm, "reader")
    for unit, seconds in ("guest", 3), ("host", 33):
        vm.sh(f"systemctl stop cotime-{unit} cotime-{unit}.timer; sleep {seconds}; "
              f"systemctl start cotime-{unit} cotime-{unit}.timer; systemctl is-active cotime-{unit}")
        await_exchanges(vm)
    vm.sh("cotime calibration save")
    stored(vm, folder / "before")
    reader.check("0.7.0 with two outages")

    second = "guest" if first == "host" else "host"
    for role, others in (first, ("cotime-tools", "libcotime0")), (second, ()):
        upgrade(vm, role, *others)
        reader.check(f"{role} upgraded")
        stored(vm, folder / role)
    print("RESULT", vm.sh(f"dpkg-query -W; dpkg --audit; grep -m1 libcotime /proc/{reader.pid}/maps"))

    restarted = Reader(vm, "restarted")
    vm.sh("journalctl -u cotime-standby | grep 'standing by for 1 '")
    vm.sh("systemctl stop cotime-host; sleep 5")
    assert ask(vm, "status")["since_last_sample_ns"] < 1e9
    vm.sh("! systemctl -q is-active cotime-host && systemctl start cotime-host && sleep 2")
    for each in reader, restarted:
        each.check("the standby served")
    assert Reader(vm, "shifted", 100_000).tally("a reference that is 100 us off")["outside"] > 0


def main(first: str, machine: str, folder: Path) -> None:
    started = []

    def start(command: list[Any], **options: Any) -> subprocess.Popen[bytes]:
        started.append(subprocess.Popen([str(word) for word in command], **options))
        return started[-1]

    folder.mkdir()
    try:
        vm = Vm(start, build_image(folder), folder, *MACHINES[machine], memory="1024M", parallel_vcpus=True)
        trial(vm, first, folder)
    finally:
        for process in started:
            process.kill()
    print("RESULT passed")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], Path(sys.argv[3]).resolve())
