"""The static tarball, by the guide's commands. Its guests are emulated VMs that have only busybox."""

import json
import os
import re
import shutil

import pytest

from guide import commands_in
from image import FILES, REAL_TIME_KERNEL, STOCK_KERNEL, Image
from rig import PACKAGES, PREFIX, SOURCE, agent_command, daemon_command, run, unpack, wait_for
from vm import CAN_SYNC, Judge, Vm, provision

INSTALL, AT_BOOT, CHECK = commands_in("any-image.md", "Install and start the agent")
[LINK] = commands_in("any-image.md", "Link a program")
INIT = """#!/bin/sh
mount -t proc proc /proc; mount -t sysfs sysfs /sys; mount -t devtmpfs dev /dev; mount -t tmpfs run /run
export PATH=/bin:/usr/local/bin
exec sh /etc/obey <>/dev/ttyS1 >&0
"""
CONTROLLER = """
#include <cotime.h>
#include <stdio.h>

int main(void) {
  cotime_clock *clock;
  if (cotime_open(NULL, &clock) != 0) return 1;
  printf("member %d", cotime_is_member(clock));
}
"""
RELAY = """
#include <fcntl.h>
#include <sys/mman.h>

#include "packaging/post.h"

int main(int, char** words) {
  auto* post = static_cast<cotime::Post*>(mmap(0, 4096, PROT_WRITE, MAP_SHARED, open(words[1], O_RDWR), 0));
  cotime_clock* clock;
  if (cotime_open(nullptr, &clock) != 0) return 1;
  for (;;)
    if (post->may_read()) post->send(cotime_now(clock));
}
"""
FOLLOWER = """
#include <cotime.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **words) {
  cotime_clock *clock;
  if (cotime_open(words[1], &clock) != 0) return 1;
  const uint64_t epoch = cotime_now(clock).epoch;
  fputs("only reads follow", stderr);
  unlink(words[1]);
  for (cotime_reading now = {0}; now.status != COTIME_SYNCED || now.epoch == epoch; usleep(1000))
    now = cotime_now(clock);
  _exit(0);
}
"""
POST = "/sys/bus/pci/devices/0000:00:10.0/resource2"


@pytest.fixture(scope="module")
def tarball():
    [file] = PACKAGES.glob("cotime-static-*.tar.gz")
    return file


@pytest.fixture(scope="module")
def built(tarball, tmp_path_factory):
    """A folder with the unpacked tarball, and a C and a C++ program that were linked with its library."""
    folder = tmp_path_factory.mktemp("built")
    (folder / "cotime").mkdir()
    run("tar", "-xzf", tarball, "-C", folder / "cotime")
    (folder / "controller.c").write_text(CONTROLLER)
    run("sh", "-ec", LINK, cwd=folder)
    run("c++", "-O2", "-static", "-Icotime/include", f"-I{SOURCE}/tests", "-xc++", "-", "-xnone",
        "cotime/lib/libcotime.a", "-o", "relay", input=RELAY, cwd=folder)
    return folder


class BusyboxImage(Image):
    def __init__(self, folder, kernel):
        self.folder = folder
        self.root = folder / "root"
        for name in ("bin", "dev", "proc", "run", "sys", "tmp"):
            (self.root / name).mkdir(parents=True)
        self.copy("bin/busybox", source=unpack("busybox-static"))
        (self.root / "sbin").symlink_to("bin")  # The kernel runs /sbin/modprobe.
        self.add_kernel(kernel)
        self.write("etc/passwd", FILES["etc/passwd"])
        self.write("etc/group", FILES["etc/group"] + "cotime:x:900:plc\n")
        self.write("etc/obey", FILES["etc/obey"])
        # A glibc that followed this would need modules that are not there.
        self.write("etc/nsswitch.conf", "passwd: ldap\ngroup: ldap\n")
        self.write("init", INIT)
        (self.root / "init").chmod(0o755)

    def add_flock(self):
        """Debian's busybox was built without it."""
        libraries = re.findall(r"/(\S+) \(0x", run("ldd", "/usr/bin/flock").stdout)
        self.copy(*libraries)
        shutil.copy("/usr/bin/flock", self.root / "bin")


@pytest.mark.parametrize("kernel", [STOCK_KERNEL, REAL_TIME_KERNEL])
def test_a_guest_with_only_busybox_keeps_an_honest_clock(kernel, tarball, built, regions, start, tmp_path):
    image = BusyboxImage(tmp_path, kernel)
    if kernel == REAL_TIME_KERNEL:
        image.add_flock()
    image.declare_pauses_marked()
    shutil.copy(tarball, image.root)
    for program in ("controller", "relay"):
        shutil.copy(built / program, image.root / "bin")
    for name, commands in (("install", INSTALL), ("at-boot", AT_BOOT), ("check", CHECK)):
        image.write(f"guide/{name}", commands)

    post = regions / "post"
    post.write_bytes(bytes(4096))
    judge = Judge(start, post)
    start(daemon_command(regions, tmp_path))
    vm = Vm(start, image.pack(), tmp_path, *provision(regions, "pmem"),
            "-object", f"memory-backend-file,id=post,share=on,size=4K,mem-path={post}",
            "-device", "ivshmem-plain,memdev=post,addr=0x10", kernel_arguments="rdinit=/init")
    vm.sh("sh -e /guide/install && sh /guide/at-boot >/dev/console 2>&1")
    wait_for(lambda: vm.attempt("su plc -c controller")[0] == "member 1", 120, "member")
    assert vm.sh("su nobody -c controller") == "member 0"

    vm.sh(f"relay {POST} >/dev/null 2>&1 &")
    wait_for(lambda: judge.tally()["readings"], 120, "reading")
    judge.recovers(vm, "after boot", 20)
    if CAN_SYNC:
        # The emulator can cause a dropout, of which the doctor warns for an hour.
        wait_for(lambda: vm.attempt("sh /guide/check >/tmp/findings")[1] == 0, 60, "verdict")
        assert vm.attempt("grep -Ev '^(dropouts|utc)' /tmp/findings | grep -E '^[a-z]+ +warning'")[0] == ""
        wait_for(lambda: vm.attempt("su nobody -c 'cotime doctor' | grep 'observer.*keep-groups'")[1] == 0,
                 60, "advice for an observer")
    saved = json.loads(vm.sh("cotime calibration save --json"))

    agent = vm.sh("pidof cotime-guest")
    vm.sh(f"kill -KILL {agent}")
    wait_for(lambda: vm.attempt("cotime calibration save")[1] == 0, 60, "new agent")
    assert not {*agent.split()} & {*vm.sh("pidof cotime-guest").split()}
    assert json.loads(vm.sh("cotime calibration show --json"))["version"] > saved["version"]
    judge.recovers(vm, "after the agent's crash")


def test_the_library_shows_only_its_interface_and_has_all_of_its_fault_table(built):
    def symbols(*file):
        return {*re.findall(r" [B-Zu] ([^@\n]+)", run("nm", "--defined-only", *file).stdout)}

    def table_size(file):
        return re.search(r"cotime_skipped +(\d+)", run("size", "-A", file).stdout)[1]

    archive, shared = built / "cotime/lib/libcotime.a", PREFIX / "lib/libcotime.so"
    assert symbols(archive) == symbols("--dynamic", shared) > {"cotime_now"}
    assert table_size(built / "controller") == table_size(shared)
    # lld collects unused sections in this way.
    run("sh", "-ec", f"{LINK.strip()}-small -Wl,--gc-sections,-z,start-stop-gc", cwd=built)
    assert table_size(built / "controller-small") == table_size(shared)


@pytest.mark.parametrize("binding", ["now", "lazy"])
def test_no_read_looks_up_a_symbol_in_a_shared_object_that_holds_the_library(binding, built, plant):
    """A look-up saves the vector registers on the stack, for which a signal handler may have no room."""
    holder, follower = plant.folder / "holder.so", plant.folder / "follower"
    run("cc", "-shared", "-Wl,--require-defined=cotime_now", built / "cotime/lib/libcotime.a", "-lm",
        f"-Wl,-z,nodelete,-z,{binding}", "-o", holder)
    run("cc", f"-I{built}/cotime/include", "-xc", "-", "-xnone", holder, "-o", follower, input=FOLLOWER)
    plant.start_daemon()
    plant.boot("press")
    said = run(follower, plant.clock("press"), env={"LD_DEBUG": "bindings"}, timeout=60).stderr
    opening, reading = said.split("only reads follow")
    assert f"binding file {holder}" in opening
    assert f"binding file {holder}" not in reading


def test_the_static_command_runs_a_glibc_program_and_writes_a_capture(built, regions, start, tmp_path):
    start(daemon_command(regions, tmp_path))
    start(agent_command(regions, tmp_path))
    wait_for((tmp_path / "clock.sock").exists, 10, "agent")
    tool, environment = built / "cotime/bin/cotime", os.environ | {"COTIME_CLOCK": str(tmp_path / "clock")}
    maps = run(tool, "run", "--period", "1ms", "cat", "/proc/self/maps", env=environment).stdout
    assert f"{built}/cotime/lib/cotime/libcotime-run.so" in maps and str(tmp_path / "clock") in maps

    run(tool, "capture", "--seconds", "1", tmp_path / "ptp.pcap", env=environment, timeout=60)
    assert "PTPv2" in run("tshark", "-r", tmp_path / "ptp.pcap").stdout


def test_what_needs_a_module_says_so(built, regions, tmp_path):
    tool, agent = built / "cotime/bin/cotime", built / "cotime/bin/cotime-guest"
    assert "cannot load modules" in run(tool, "attach", "press", expect=3,
                                        env={"LIBVIRT_DEFAULT_URI": "test:///default"}).stderr
    assert "cannot load modules" in run(agent, *agent_command(regions, tmp_path)[1:], "--fault-module",
                                        PREFIX / "tests/held_flush.so", expect=2, timeout=60).stderr
    (tmp_path / "vm.xml").write_text("<domain type='kvm'/>", encoding="utf-16")
    assert "Save it as UTF-8" in run(tool, "attach", "--xml", tmp_path / "vm.xml", "--tsc-hz", "2000000000",
                                     expect=2).stderr
