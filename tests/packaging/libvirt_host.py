"""A host with Debian's libvirt and cotime's packages, in namespaces of its own. It has no network, no KVM and
none of this machine's services, and its clocks are this machine's plus an offset."""

import json
import os
import re
import socket
import time
import uuid
from pathlib import Path

from image import FILES, PACKAGE_NAMES, kernel_of
from rig import PACKAGES, PREFIX, extract_packages, run, unpack, wait_for
from vm import Shell, command_line, post_device, start_standby

LIBVIRT = ("libvirt-daemon", "libvirt-daemon-driver-qemu", "libvirt-clients", "libvirt-daemon-system",
           "libvirt-daemon-system-systemd", "libvirt0", "qemu-utils", "apparmor")
# A user namespace has only one user, so only root can give the daemon and QEMU users of their own.
IS_ROOT = os.geteuid() == 0
DAEMON_UID = 64000 if IS_ROOT else 0
QEMU_UID = 64055 if IS_ROOT else 2**32 - 1  # That one tells libvirt to keep its own user and groups.
AS_DAEMON = ["setpriv", "--reuid", DAEMON_UID, "--regid", DAEMON_UID, "--clear-groups"] if IS_ROOT else []

BOOT = """set -e
mkdir -p dev/shm drivers
for node in null zero random urandom; do touch dev/$node; mount --bind /dev/$node dev/$node; done
ln -s /proc/self/fd/0 dev/stdin
while umount --lazy /dev; do :; done 2>dev/null  # Or libvirt looks for the hidden mounts.
mount --rbind dev /dev
mount --bind boot_id /proc/sys/kernel/random/boot_id
cp -R /etc/alternatives /etc/ld.so.cache /etc/nsswitch.conf etc
cp -R packages/etc/* etc
mount --bind etc /etc
mount -t overlay -o "lowerdir=packages/usr:$1/usr:/usr" overlay /usr
for folder in /run /dev/shm /sys/fs/cgroup /var/cache /var/lib /var/log; do
  mount -t tmpfs -o size=256M tmpfs $folder
done
mkdir -p "$3" /var/cache/libvirt/qemu/capabilities
mount --bind "$3" /var/cache/libvirt/qemu/capabilities
install -d -m 700 -o $2 -g $2 /dev/shm/cotime /var/lib/cotime-host
ln -s /usr/lib/*/libvirt/connection-driver/libvirt_driver_qemu.so drivers
LIBVIRT_DRIVER_DIR=$PWD/drivers libvirtd &
while wait; do sleep 1000; done
"""
QEMU_CONF = f"""security_driver = "none"
user = "+{QEMU_UID}"
group = "+{QEMU_UID}"
stdio_handler = "file"
cgroup_controllers = []
remember_owner = {int(IS_ROOT)}
"""
DOMAIN = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
  <name>{name}</name>
  <memory unit='MiB'>{mebibytes}</memory>
  <os><type machine='q35'>hvm</type>{boot}</os>
  <features><acpi/></features>
  {extra}
  <devices>
    <controller type='usb' model='none'/><memballoon model='none'/>{devices}
  </devices>
</domain>"""
KVM_STAND_IN = PREFIX / "tests/kvm_stand_in.so"
HOOK = "/etc/libvirt/hooks/qemu.d/cotime"
# The two frequencies are within KVM's tolerance, so it would leave the TSC unscaled, as the emulator does.
AS_KVM = f"""#!/bin/bash
export LD_PRELOAD={KVM_STAND_IN} KVM_TSC_KHZ=2000100
tsc="<cpu><feature name='invtsc'/></cpu><clock><timer name='tsc' frequency='2000000000'/></clock>"
[ "$2" = prepare ] || tsc=
exec /etc/libvirt/cotime "$@" <<<"$(sed "s/<domain type='qemu'/<domain type='kvm'/; s|^</domain>|$tsc&|")"
"""


def domain(name, mebibytes=64, boot="", extra="", devices=""):
    """By default the VM has no operating system."""
    if "<vcpu" not in extra:
        extra += "<vcpu>1</vcpu>"
    cores = ",".join(map(str, os.sched_getaffinity(0)))  # libvirt would give QEMU all of the machine's.
    extra = extra.replace("<vcpu", f"<vcpu cpuset='{cores}'", 1)
    return DOMAIN.format(name=name, mebibytes=mebibytes, boot=boot, extra=extra, devices=devices)


def with_arguments(*arguments):
    elements = "".join(f"<qemu:arg value='{argument}'/>" for argument in arguments)
    return f"<qemu:commandline>{elements}</qemu:commandline>"


def pass_for(machine_id, rates):
    cpu = dict(re.findall(r"\n([a-z ]+)\t+: (\d+)", Path("/proc/cpuinfo").read_text()))
    family, model, stepping = (int(cpu[key]) for key in ("cpu family", "model", "stepping"))
    signature = (max(family - 15, 0) << 20 | model >> 4 << 16 | min(family, 15) << 8 | model % 16 << 4
                 | stepping)
    return f"{machine_id}/{signature:x}\n{rates}\n"


class LibvirtHost:
    """Every host sees the folder `shared`. This one has been up for `days` longer than this machine."""

    def __init__(self, start, shared, name, days=0, packages=PACKAGES, namespaces=()):
        self.start_process = start
        self.shared = shared
        self.folder = shared / f"{name}-{uuid.uuid4().hex[:4]}"
        self.uri = f"qemu+unix:///system?socket={self.folder}/libvirt-sock"
        self.folder.mkdir()
        extract_packages(self.folder / "packages", *PACKAGE_NAMES, packages=packages)
        identity = uuid.uuid5(uuid.NAMESPACE_DNS, name)
        for file, text in {
            "boot_id": f"{uuid.uuid4()}\n", "etc/machine-id": f"{identity.hex}\n",
            "etc/passwd": FILES["etc/passwd"],
            "etc/group": FILES["etc/group"] if IS_ROOT else FILES["etc/group"].replace("64055", "0"),
            "etc/hosts": f"127.0.0.1 localhost {name}\n",
            "etc/libvirt/qemu.conf": f"{QEMU_CONF}namespaces = {json.dumps(namespaces)}\n",
            "etc/libvirt/libvirtd.conf": f'host_uuid = "{identity}"\nunix_sock_dir = "{self.folder}"\n'
                                         'auth_unix_ro = "none"\nauth_unix_rw = "none"\n',
        }.items():
            (self.folder / file).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / file).write_text(text)
        self.environment = {"PATH": "/usr/sbin:/usr/bin", "LIBVIRT_DEFAULT_URI": self.uri}
        with (self.folder / "log").open("w") as log:
            self.outer = start(
                ["unshare", *([] if IS_ROOT else ["--map-root-user"]), "--mount", "--net", "--uts", "--ipc",
                 "--pid", "--mount-proc", "--kill-child",
                 "--time", "--monotonic", days * 86400, "--boottime", days * 86400,
                 "sh", "-c", f"hostname {name}; {BOOT}", "boot", unpack(*LIBVIRT), DAEMON_UID,
                 PREFIX / "tests/qemu-capabilities"],
                cwd=self.folder, env=self.environment, stdout=log, stderr=log)
        wait_for(lambda: (self.folder / "libvirt-sock").exists() or self.outer.poll(), 60, "libvirtd")
        assert self.outer.poll() is None, (self.folder / "log").read_text()
        self.pid = Path(f"/proc/{self.outer.pid}/task/{self.outer.pid}/children").read_text().strip()
        self.root = Path(f"/proc/{self.pid}/root")
        self.join = ["nsenter", "--target", self.pid, "--time",
                     *([] if IS_ROOT else ["--user", "--preserve-credentials"])]
        self.enter = [*self.join, "--mount", "--net", "--uts", "--ipc", "--pid"]

    def run(self, *command, expect=0, **options):
        return run(*self.enter, *command, expect=expect, env=self.environment, timeout=300, **options)

    def virsh(self, *arguments, expect=0):
        result = self.run("virsh", *arguments, expect=expect)
        return result.stdout if expect == 0 else result.stderr

    def cotime(self, *arguments, expect=0):
        return json.loads(self.run("cotime", *arguments, "--json", expect=expect).stdout)

    def start_daemon(self, flags="", environment=()):
        script = f"echo $$ >/run/daemon.pid; exec \"$@\" cotime-host --metrics off {flags}"
        command = [*self.enter, "sh", "-c", script, "sh", *AS_DAEMON, "env", *environment]
        self.daemon = self.start_process(command, env=self.environment)
        wait_for((self.root / "dev/shm/cotime/ring").exists, 10, "daemon")

    def stop_daemon(self, signal="TERM"):
        self.run("sh", "-c", f"kill -{signal} $(cat /run/daemon.pid)")
        self.daemon.wait()

    def leave_all_to_a_standby(self):
        command = [*self.enter, *AS_DAEMON, "cotime-host"]
        start_standby(self.start_process, command, self.folder / "standby.log", env=self.environment)
        self.stop_daemon("KILL")

    def restart_libvirtd(self, down_s=0):
        self.run("sh", "-c", "p=$(cat /run/libvirtd.pid); kill $p; while kill -0 $p; do sleep 0.05; done")
        time.sleep(down_s)
        self.start_process([*self.enter, "env", f"LIBVIRT_DRIVER_DIR={self.folder}/drivers", "libvirtd"],
                           env=self.environment)
        # A virsh that fails prints an empty line.
        wait_for(lambda: self.run("sh", "-c", "virsh list || true").stdout.strip(), 60, "libvirtd")

    def take_vms_for_kvm(self):
        """Tells the hook that each VM runs under KVM, so that it vouches. That is sound as long as a stopped
        VM goes on only in a new QEMU."""
        self.run("sh", "-c", f"mv {HOOK} /etc/libvirt && cat >{HOOK} && chmod +x {HOOK}", input=AS_KVM)
        self.run("sh", "-ec", "mount -t tmpfs tmpfs /sys/module; mkdir -p /sys/module/kvm/parameters;"
                              "echo 250 >/sys/module/kvm/parameters/tsc_tolerance_ppm")

    def record_pass(self, rates=""):
        """As `cotime qualify --vm` does for a KVM guest, having seen those kinds of rate hold."""
        text = pass_for(self.run("cat", "/etc/machine-id").stdout.strip(), rates)
        self.run("sh", "-c", "mkdir -p /var/lib/cotime-vms && cat >/var/lib/cotime-vms/qualified", input=text)

    def start_on_its_clock(self, command, **options):
        """Starts one of this machine's programs, as a child of the test."""
        return self.start_process([*self.join, "--no-fork", *command], **options)

    def fill_shared_memory(self):
        mapped = "cat /proc/[0-9]*/maps | grep '/dev/shm/.*(deleted)' || true"
        wait_for(lambda: not self.run("sh", "-c", mapped).stdout, 10, "release of deleted regions")
        self.run("sh", "-c", "cat /dev/zero >/dev/shm/filler", expect=1)

    def power_off(self):
        self.outer.kill()
        self.outer.wait()

    def define(self, name, *shape, **parts):
        self.run("virsh", "define", "/dev/stdin", input=domain(name, *shape, **parts))

    def define_linux(self, name, image, post, kernel_arguments="", mebibytes=512, devices=""):
        arguments = "".join(f"<qemu:arg value='{argument}'/>"
                            for argument in (post_device(post) if post else ()))
        self.run("qemu-img", "create", "-f", "qcow2", self.shared / "snapshots.qcow2", "1M")
        (self.shared / "snapshots.qcow2").chmod(0o666)
        self.define(
            name, mebibytes,
            boot=f"<kernel>{kernel_of(image)}</kernel><initrd>{image}</initrd>"
                 f"<cmdline>{command_line(kernel_arguments)}</cmdline>",
            extra=f"<maxMemory slots='1' unit='MiB'>{mebibytes + 32}</maxMemory>"
                  f"<cpu><numa><cell cpus='0' memory='{mebibytes}' unit='MiB'/></numa></cpu>"
                  f"<qemu:commandline>{arguments}</qemu:commandline>",
            devices=f"<serial type='file'><source path='{self.shared}/console' append='on'/></serial>"
                    "<serial type='unix'><source mode='bind' path='/run/shell'/></serial>"
                    f"<disk><driver type='qcow2'/><source file='{self.shared}/snapshots.qcow2'>"
                    "<seclabel model='dac' relabel='no'/></source>"
                    f"<target dev='vda'/></disk>{devices}")

    def boot(self, name):
        """Starts the Linux VM, and returns its shell."""
        self.virsh("start", "--paused", name)
        shell = self.shell()
        self.virsh("resume", name)
        shell.output_and_status()
        return shell

    def shell(self):
        """Of the Linux VM that runs here."""
        line = socket.socket(socket.AF_UNIX)
        line.connect(str(self.root / "run/shell"))
        return Shell(line, self.shared / "console")


def guests(host):
    return sorted(file.name.removeprefix("guest-") for file in host.root.glob("dev/shm/cotime/guest-*"))


def vms(host):
    return {row["name"]: row for row in host.cotime("vms")["vms"]}


def open_regions(host, name):
    """The guests whose regions the VM's QEMU has open."""
    pid = (host.root / f"run/libvirt/qemu/{name}.pid").read_text().strip()
    files = list(host.root.glob(f"proc/{pid}/fd/*"))
    return [guest for guest in guests(host)
            if any(file.samefile(host.root / f"dev/shm/cotime/guest-{guest}") for file in files)]
