"""A Linux VM under QEMU's software emulation, and a judge of its clock."""

import contextlib
import json
import os
import re
import select
import signal
import socket
import struct
import time

from image import kernel_of
from rig import Witness, cotime, wait_for
from tsc import tsc_khz

# An emulated TSC is sound, but the kernel's checks of it are upset by the emulator's delays. With random
# addresses, the emulator would translate each library again for each process.
KERNEL_ARGUMENTS = ("console=ttyS0 quiet panic=-1 tsc=reliable no_timer_check cryptomgr.notests norandmaps "
                    "rdinit=/usr/lib/systemd/systemd systemd.unit=multi-user.target systemd.getty_auto=0")
# The guest, the daemon and the judge each need a core for SYNCED. With fewer, this bound still shows that
# exchanges are completing.
CAN_SYNC = len(os.sched_getaffinity(0)) >= 4
WORKING_BOUND_NS = 1_000_000
PANIC = "Kernel panic"


def command_line(arguments, counts_instructions=False):
    """A kernel that is held up while it measures its TSC can find a fraction of the true rate, so it is told.
    Nothing holds up a VM whose time is its count of instructions."""
    rate = "" if counts_instructions else f"tsc_early_khz={tsc_khz()}"
    return f"{KERNEL_ARGUMENTS} {rate} {arguments}"


def provision(regions, carrier):
    """Returns QEMU's arguments for a guest named press."""
    result = cotime("provision", "press", "--carrier", carrier, "--regions", regions, "--json")
    return json.loads(result.stdout)["qemu"]


def as_nobody(command):
    return f"su nobody -c '{command}'"


class Shell:
    """Root's shell on the VM's second serial port."""

    def __init__(self, line, console):
        self.line = line
        self.console = console

    def account_of(self, trouble, text):
        """CI shows only the start of the first line, so that has the console's last words."""
        said = self.console.read_text(errors="replace")
        to_the_panic = "".join(re.split(f"({PANIC}.*)", said)[:2])
        words = re.sub(r"\x1b\[[\d;]*m|\[ *[\d.]+\]", "", to_the_panic).split()
        return f"the VM {trouble}: {' '.join(words)[-120:]}\nIts shell had said {text}\n{said}"

    def output_and_status(self):
        deadline = time.monotonic() + 600
        text = b""
        while not (end := re.search(rb"END (\d+)\n$", text)):
            if select.select([self.line], [], [], 1)[0]:
                more = b""
                with contextlib.suppress(ConnectionResetError):
                    more = self.line.recv(4096)
                assert more, self.account_of("ended", text)
                text += more
            else:
                assert time.monotonic() < deadline, self.account_of("fell silent", text)
            # libvirt's VM would boot again, and its greeting would pass for the command's success.
            assert PANIC not in self.console.read_text(errors="replace"), self.account_of("panicked", text)
        return text[:end.start()].decode().strip(), int(end[1])

    def send(self, command):
        print(f"# {command}", flush=True)
        try:
            self.line.sendall(f"{command}\n".encode())
        except ConnectionError:
            raise AssertionError(self.account_of("ended", b"")) from None

    def attempt(self, command):
        began = time.monotonic()
        self.send(command)
        output, status = self.output_and_status()
        print(f"{output[-300:]}\n[{status} after {time.monotonic() - began:.1f} s]")
        return output, status

    def sh(self, command):
        output, status = self.attempt(command)
        assert status == 0, f"{command}\n{output}\n{self.attempt('journalctl -n 15')[0]}"
        return output

    def write(self, path, *lines):
        self.sh(f"mkdir -p $(dirname {path}); printf '%s\\n' {' '.join(map(json.dumps, lines))} >{path}")

    def show(self, unit, name):
        return self.sh(f"systemctl show --value -p {name} {unit}")


class Monitor:
    """A QEMU, and its QMP monitor."""

    def __init__(self, start, command, pass_fds=()):
        self.monitor, qemus_monitor = socket.socketpair()
        qmp = ["-chardev", f"socket,id=qmp,fd={qemus_monitor.fileno()}", "-mon", "chardev=qmp,mode=control"]
        self.process = start([*command, *qmp], pass_fds=[*pass_fds, qemus_monitor.fileno()])
        qemus_monitor.close()
        self.replies = self.monitor.makefile()
        self.qmp("qmp_capabilities")

    def qmp(self, command, **arguments):
        self.monitor.sendall(json.dumps({"execute": command, "arguments": arguments}).encode())
        while "return" not in (reply := json.loads(self.replies.readline())):
            assert "error" not in reply, reply
        return reply["return"]

    def hmp(self, command):
        return self.qmp("human-monitor-command", **{"command-line": command})


class Vm(Shell, Monitor):
    def __init__(self, start, image, folder, *qemu_arguments, memory="512M", kernel_arguments="",
                 parallel_vcpus=False):
        line, qemus_line = socket.socketpair()
        Shell.__init__(self, line, folder / "console")
        # With a thread for each vCPU, QEMU 7.2 can keep its translation of code that another vCPU has just
        # patched. The kernel then runs a breakpoint that is gone, for ever. See journal/silent-vm.md.
        emulator = "tcg,thread=single" if "-smp" in qemu_arguments and not parallel_vcpus else "tcg"
        Monitor.__init__(self, start, [
            "qemu-system-x86_64", "-accel", emulator, "-m", f"{memory},maxmem=8G", "-nodefaults",
            "-display", "none", "-no-reboot", "-kernel", kernel_of(image), "-initrd", image,
            "-append", command_line(kernel_arguments, "-icount" in qemu_arguments),
            "-serial", f"file:{self.console}",
            "-chardev", f"socket,id=shell,fd={qemus_line.fileno()}", "-serial", "chardev:shell",
            *qemu_arguments,
        ], pass_fds=[qemus_line.fileno()])
        qemus_line.close()
        if "-incoming" not in qemu_arguments:
            self.output_and_status()


def await_bound(vm):
    def has_bound():
        reading, status = vm.attempt("systemctl -q is-active cotime-guest && cotime now --json 2>/dev/null")
        return status == 0 and json.loads(reading)["error_ns"] < WORKING_BOUND_NS

    wait_for(has_bound, 120, "bound")


def make_post(file):
    """Another program's pmem device, through which a VM posts its readings. ivshmem would forbid a save."""
    block = struct.pack("<16s16s16xIHHQQIIII4008x", b"NVDIMM_DAX_INFO", b"post" * 4, 0, 1, 2, 2 << 20, 512, 1,
                        0, 0, 4096)
    low = high = 0
    for word in struct.unpack("<1024I", block):
        low = (low + word) % 2**32
        high = (high + low) % 2**32
    file.write_bytes((bytes(4096) + block[:-8] + struct.pack("<II", low, high)).ljust(32 << 20, b"\0"))
    file.chmod(0o666)
    return file


def post_device(file):
    return ["-object", f"memory-backend-file,id=post,share=on,size=32M,mem-path={file}",
            "-device", "virtio-pmem-pci,memdev=post,addr=0x10"]


def dax_post(vm):
    name = f"$(grep -ls ^{b'post'.hex()} /sys/bus/dax/devices/*/../uuid | cut -d / -f 6)"
    return wait_for(lambda: vm.attempt(f"ls /dev/{name} 2>&1 | grep ^/dev/dax")[0], 60, "post")


def start_relay(vm, post=None, user="plc"):
    """An application that posts every reading. The only privilege of `plc` is the group `cotime`."""
    post = post or dax_post(vm)
    wait_for(lambda: vm.attempt("test -e /run/cotime/clock")[1] == 0, 120, "clock page")
    vm.sh(f"chmod 666 {post}; su {user} -c 'witness relay {post}' >/dev/null 2>&1 &")


def note_if_synced_is_not_judged():
    if not CAN_SYNC:
        from prerequisites import go_without  # It needs pytest, which a VM that is driven by hand does not.
        go_without("four cores, to judge SYNCED in an emulated VM")


def assert_all_synced(tally):
    print(tally)
    assert tally["readings"] > 0 and (tally["synced"] == tally["readings"] or not CAN_SYNC), tally


def start_standby(start, command, log, **options):
    """Starts a standby by the daemon's command, and waits until the daemon has handed it the one guest."""
    with log.open("w") as output:
        standby = start([*command, "--standby"], stdout=output, stderr=output, **options)
    wait_for(lambda: "standing by for 1 " in log.read_text(), 20, "standby")
    return standby


class Judge(Witness):
    def __init__(self, start, post):
        super().__init__(start, "judge", post)

    @contextlib.contextmanager
    def between_readings(self):
        """The emulator freezes the TSC a moment before it halts the CPU, which no hardware does. So the guest
        takes no reading while it is being stopped. It takes its next as soon as it continues."""
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)
        time.sleep(0.1)
        yield
        self.process.send_signal(signal.SIGCONT)
        # The judge may answer before it looks at the post again. The last reading must not be left for the
        # judge of another host.
        self.tally()
        self.tally()

    def recovers(self, vm, after, seconds=3):
        """Asserts that the guest, which is running again, is SYNCED in time, and returns the tally since."""
        def is_back(tally):
            return tally["synced"] if CAN_SYNC else tally["least_bound_ns"] < WORKING_BOUND_NS

        note_if_synced_is_not_judged()
        began = time.monotonic()
        while not is_back(tally := self.watch(0.05)):
            assert time.monotonic() - began < (seconds if CAN_SYNC else 60), \
                f"no recovery {after}: {tally}\n{vm.attempt('cotime status; journalctl -n 9')[0]}"
        taken = time.monotonic() - began
        tally = self.watch(1)
        print(f"{after}: back in {taken:.2f} s, then {tally}")
        assert tally["bounded"] > 0
        return tally
