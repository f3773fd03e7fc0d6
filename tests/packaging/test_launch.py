"""`cotime launch` and `cotime provision`, with a QEMU that has no operating system."""

import contextlib
import functools
import grp
import json
import os
import signal
import socket
import struct
import subprocess
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from definitions import TSC
from known_bug import known_bug, the_bug
from libvirt_host import KVM_STAND_IN, LIBVIRT, pass_for
from prerequisites import require_root
from rig import PREFIX, cotime, daemon_command, run, unpack, wait_for
from vm import Monitor

QEMU = ["qemu-system-x86_64", "-accel", "tcg", "-m", "64M,slots=1,maxmem=2G", "-nodefaults", "-S",
        "-display", "none"]
Told = namedtuple("Told", "marker vouched may_change_epoch")


def told(region):
    """What the guest would find in its region."""
    data = region.read_bytes()
    start = 2 << 20 if len(data) == 32 << 20 else 0
    [signal] = struct.unpack_from("<Q", data, start + 128)
    vouched, _, consent = struct.unpack_from("<3Q", data, start + 256 + 8)
    return Told(signal % 2**40, vouched == 1, consent == 1)


def await_vouching(region):
    wait_for(lambda: told(region).vouched, 20, "the watcher's word")


def stated_ratio(region):
    [ratio] = struct.unpack_from("<Q", region.read_bytes(), (2 << 20) + 256 + 32)
    return ratio / 2**48


def emulated(arguments):
    return [argument.replace("enforce=on", "enforce=off") for argument in arguments]


def watchers(regions):
    lines = {}
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            lines[int(file.parent.name)] = file.read_bytes()
    return [pid for pid, line in lines.items() if b"cotime-watch-qemu" in line and bytes(regions) in line]


def socket_of(regions):
    return regions.with_name(f"qemu-{regions.name}-guest-press")


@pytest.fixture(autouse=True)
def watchers_end(regions, shared):
    """They tidy up in those folders. One that still waits for its QEMU gives up when its socket goes."""
    yield
    socket_of(regions).unlink(missing_ok=True)
    wait_for(lambda: not watchers(regions), 30, "end of the watchers")


@pytest.fixture
def launch(regions, shared):
    """On a host that seems to have KVM."""
    (shared / "dev").mkdir()
    (shared / "dev/kvm").touch()

    def launch_press(*options):
        result = cotime("launch", "press", *TSC, "--regions", regions, "--root", shared, "--json", *options)
        return json.loads(result.stdout)

    return launch_press


@pytest.fixture
def boot(start, shared):
    disk = shared / "snapshots.qcow2"
    run(unpack(*LIBVIRT) / "usr/bin/qemu-img", "create", "-f", "qcow2", disk, "1M")
    return lambda arguments, first=(): Monitor(
        start, [*QEMU, *first, "-drive", f"file={disk},if=none", *emulated(arguments)])


@pytest.mark.parametrize("carrier", ["pmem", "nvdimm", "ivshmem"])
def test_a_launch_serves_one_qemu_and_ends_with_it(launch, boot, regions, carrier):
    region = regions / "guest-press"
    unused = launch("--carrier", carrier)
    first = told(region)
    assert first.marker != 0 and not first.vouched and not first.may_change_epoch
    launched = launch("--carrier", carrier, "--may-change-epoch")
    assert launched == unused and launched["guest"] == "press"
    assert told(region).marker not in (0, first.marker) and told(region).may_change_epoch

    qemu = boot(launched["qemu"])
    await_vouching(region)
    assert "connect" in run(*QEMU, *emulated(launched["qemu"]), expect=1, timeout=60).stderr
    qemu.process.kill()
    wait_for(lambda: not region.exists(), 10, "end of the launch")
    wait_for(lambda: not list(regions.parent.glob(f"*{regions.name}-guest-*")), 10, "end of its names")


def test_a_second_launch_leaves_a_running_vm_its_region(launch, boot, regions):
    qemu = boot(launch()["qemu"])
    await_vouching(regions / "guest-press")
    before = told(regions / "guest-press")
    second = launch()
    assert second["guest"].startswith("press-") and told(regions / "guest-press") == before
    qemu.process.kill()
    wait_for(lambda: not (regions / "guest-press").exists(), 10, "end of the first launch")
    boot(second["qemu"])
    await_vouching(regions / f"guest-{second['guest']}")


def test_a_watcher_that_is_held_up_lets_no_second_qemu_connect(launch, boot, regions):
    arguments = launch()["qemu"]
    [watcher] = wait_for(lambda: watchers(regions), 10, "watcher")
    os.kill(watcher, signal.SIGSTOP)
    try:
        boot(arguments).process.kill()
        with socket.socket(socket.AF_UNIX) as second, pytest.raises(BlockingIOError):
            second.setblocking(False)
            second.connect(str(socket_of(regions)))
    finally:
        os.kill(watcher, signal.SIGCONT)


def test_a_qemu_that_is_slow_to_open_its_region_does_not_get_the_next_launchs(launch, start, regions, shared):
    """It would share that region with the next QEMU, and could then migrate there with no new marker."""
    gate = shared / "gate"
    qemu = start([*QEMU, *emulated(launch()["qemu"]), "-chardev", f"socket,id=gate,path={gate},server=on"])
    wait_for(gate.exists, 60, "QEMU")
    await_vouching(regions / "guest-press")
    before = told(regions / "guest-press")
    result = cotime("launch", "press", *TSC, "--regions", regions, "--root", shared, expect=2)
    assert "still starting" in result.stderr and result.stdout == ""
    with socket.socket(socket.AF_UNIX) as opener:
        opener.connect(str(gate))
        wait_for(lambda: "guest-press" in Path(f"/proc/{qemu.pid}/maps").read_text(), 60, "mapped region")
    assert launch()["guest"].startswith("press-") and told(regions / "guest-press") == before


def test_launches_of_one_name_at_once_leave_one_region_to_start_on(launch, regions):
    with ThreadPoolExecutor() as pool:
        launches = list(pool.map(lambda _: launch(), range(6)))
    assert {launched["guest"] for launched in launches} == {"press"}
    wait_for(lambda: len(watchers(regions)) == 1, 10, "end of the other watchers")
    assert socket_of(regions).exists()
    assert regions.with_name(f"{regions.name}-guest-press").samefile(regions / "guest-press")


def test_an_emulated_vm_is_never_vouched_for(launch, boot, regions, shared):
    assert "invtsc" in run(*QEMU, *launch()["qemu"], expect=1, timeout=60).stderr
    (shared / "dev/kvm").unlink()
    launched = launch()
    assert not launched["vouched"] and not any("enforce" in argument for argument in launched["qemu"])
    boot(launched["qemu"])
    region = told(regions / f"guest-{launched['guest']}")
    assert region.marker != 0 and not region.vouched


@pytest.mark.parametrize("command", ["launch", "provision"])
def test_each_loadvm_gets_a_new_marker_or_else_fails(launch, boot, regions, command):
    options = ("--carrier", "nvdimm", "--may-change-epoch")
    printed = (launch(*options) if command == "launch"
               else json.loads(cotime("provision", "press", "--regions", regions, "--json", *options).stdout))
    qemu = boot(printed["qemu"])
    region = regions / "guest-press"
    markers = {told(region).marker}
    assert qemu.hmp("savevm monday") == ""
    for _ in range(2):
        assert qemu.hmp("loadvm monday") == ""
        assert told(region).marker not in markers and told(region)[1:] == (command == "launch", True)
        markers.add(told(region).marker)

    region.unlink()
    qemu.qmp("cont")
    assert "Error" in qemu.hmp("loadvm monday") and not qemu.qmp("query-status")["running"]


def test_a_qualified_host_states_kvms_rate_at_a_launch_and_a_load(launch, boot, regions, shared, monkeypatch):
    """The VM asks for 2 GHz."""
    for file, text in {"etc/machine-id": "one",
                       "var/lib/cotime-vms/qualified": pass_for("one", "scaled unscaled"),
                       "sys/module/kvm/parameters/tsc_tolerance_ppm": "100"}.items():
        (shared / file).parent.mkdir(parents=True)
        (shared / file).write_text(text)

    def launch_on(host_khz, *options, **more):
        with monkeypatch.context() as patch:
            for name, value in {"LD_PRELOAD": KVM_STAND_IN, "KVM_TSC_KHZ": host_khz, **more}.items():
                patch.setenv(name, str(value))
            return launch(*options)

    region = regions / "guest-press"

    def ratio_for(launched):
        qemu = boot(launched["qemu"])
        await_vouching(region)
        ratio = stated_ratio(region)
        qemu.process.kill()
        wait_for(lambda: not watchers(regions), 10, "end of the launch")
        return ratio

    assert ratio_for(launch_on(1_999_900)) == 1
    assert not launch_on(1_999_700, KVM_CANNOT_SCALE=1)["vouched"] and stated_ratio(region) == 0
    assert ratio_for(launch()) == 0, "this KVM tells nothing"

    qemu = boot(launch_on(1_600_000, "--carrier", "nvdimm")["qemu"])
    assert stated_ratio(region) == 1.25
    assert qemu.hmp("savevm monday") == "" and qemu.hmp("loadvm monday") == ""
    assert stated_ratio(region) == 1.25
    (shared / "var/lib/cotime-vms/qualified").write_text(pass_for("one", "unscaled"))
    assert qemu.hmp("loadvm monday") == "" and stated_ratio(region) == 0


def records(shared):
    return [json.loads(file.read_text()) for file in shared.glob("run/**/*.json")]


@pytest.mark.parametrize("carrier", ["pmem", "nvdimm"])
@pytest.mark.parametrize("before, after", [
    (["-cpu", "qemu64,+invtsc,tsc-frequency=2000600000"], []),
    (["--cpu", "qemu64,tsc_freq=3G"], []),
    (["-cpu", "qemu64,-invtsc"], []),
    (["-cpu", "qemu64"], ["-cpu", "qemu64,invtsc=off"]),
    (["-cpu", "qemu64,enforce=off"], []),
    ([], ["-global", "x86_64-cpu.tsc-frequency=2000600000"]),
    ([], ["-global", "driver=qemu64-x86_64-cpu,property=invtsc,value=off"]),
    (["-global", "x86_64-cpu.enforce=on"], []),
    ([], ["-readconfig", "FILE"]),
])
def test_a_qemu_that_overrides_its_launch_is_not_vouched_for(launch, boot, regions, shared, carrier, before,
                                                             after):
    (shared / "more").write_text('[global]\ndriver = "x86_64-cpu"\nproperty = "invtsc"\nvalue = "off"\n')
    more = [str(shared / "more") if word == "FILE" else word for word in after]
    qemu = boot([*launch("--carrier", carrier)["qemu"], *more], before)
    wait_for(lambda: not records(shared)[0]["vouched"], 20, "the watcher's verdict")
    assert "overrides" in records(shared)[0]["trouble"] and not told(regions / "guest-press").vouched
    if carrier == "nvdimm":
        assert qemu.hmp("savevm monday") == "" and qemu.hmp("loadvm monday") == ""
        assert not told(regions / "guest-press").vouched


def test_a_qemu_that_leaves_out_the_launchs_frequency_is_not_vouched_for(launch, boot, regions, shared):
    arguments = launch()["qemu"]
    at = next(at for at, word in enumerate(arguments) if "tsc-frequency" in word)
    boot(arguments[:at - 1] + arguments[at + 1:])
    wait_for(lambda: not records(shared)[0]["vouched"], 20, "the watcher's verdict")
    assert not told(regions / "guest-press").vouched


def test_a_qemu_whose_own_arguments_agree_with_its_launch_is_vouched_for(launch, boot, regions, shared):
    (shared / "more").write_text('[device "rng"]\ndriver = "virtio-rng-pci"\n')
    boot(launch()["qemu"], ["-cpu", "qemu64,-invtsc", "-cpu", "qemu64,+invtsc,tsc-frequency=2000000000",
                            "-readconfig", shared / "more"])
    await_vouching(regions / "guest-press")


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP])
def test_the_stop_of_qemus_unit_ends_the_launch(launch, boot, regions, stop):
    """The unit's every process gets the signal, and QEMU may take a while to end."""
    qemu = boot(launch("--carrier", "nvdimm")["qemu"])
    [watcher] = watchers(regions)
    os.kill(watcher, stop)
    assert qemu.hmp("savevm monday") == ""
    qemu.process.kill()
    wait_for(lambda: not (regions / "guest-press").exists(), 10, "end of the launch")


def test_a_launch_that_is_stopped_before_its_qemu_leaves_no_region(launch, regions):
    launch()
    [watcher] = wait_for(lambda: watchers(regions), 10, "watcher")
    files = Path(f"/proc/{watcher}/fd")
    wait_for(lambda: any("signalfd" in os.readlink(file) for file in files.iterdir()), 10, "its start")
    os.kill(watcher, signal.SIGTERM)
    wait_for(lambda: not (regions / "guest-press").exists(), 10, "end of the launch")


def test_a_plain_user_provisions_an_nvdimm_that_another_users_qemu_can_load(start, regions, shared):
    require_root()
    group, operator, qemus_user = grp.getgrgid(65534), 64056, 64055
    os.chown(regions, operator, -1)
    prefix = shared / "prefix"  # The build's folder may be closed to that user.
    run("cmake", "--install", PREFIX, "--prefix", prefix)
    printed = run(prefix / "bin/cotime", "provision", "press", "--carrier", "nvdimm", "--regions", regions,
                  "--group", group.gr_name, "--json", user=operator, group=operator,
                  extra_groups=[group.gr_gid])
    disk = shared / "snapshots.qcow2"
    run(unpack(*LIBVIRT) / "usr/bin/qemu-img", "create", "-f", "qcow2", disk, "1M")
    disk.chmod(0o666)
    qemu = Monitor(functools.partial(start, user=qemus_user, group=group.gr_gid, extra_groups=[]),
                   [*QEMU, "-drive", f"file={disk},if=none", *json.loads(printed.stdout)["qemu"]])
    before = told(regions / "guest-press").marker
    assert qemu.hmp("savevm monday") == "" and qemu.hmp("loadvm monday") == ""
    assert told(regions / "guest-press").marker != before


def test_provision_gives_consent_in_advance_only_while_it_is_asked_to(regions):
    for options in (["--may-change-epoch"], []):
        cotime("provision", "press", "--regions", regions, *options)
        assert told(regions / "guest-press")[1:] == (False, bool(options))


def test_a_launch_that_fails_leaves_nothing_to_start_on(launch, regions, shared):
    earlier = launch()["qemu"]
    result = cotime("launch", "press", "--regions", regions, "--root", shared, expect=2)
    assert "--tsc-hz" in result.stderr and result.stdout == ""
    assert "connect" in run(*QEMU, *emulated(earlier), expect=1, timeout=60).stderr


@known_bug("unused-launch-is-a-broken-guest")
def test_a_vm_that_has_never_been_let_run_is_no_broken_guest(launch, start, regions, shared):
    def doctor():
        return subprocess.run([PREFIX / "bin/cotime", "doctor", "--regions", regions, "--json"], timeout=60,
                              capture_output=True, text=True)

    start(daemon_command(regions, shared))
    wait_for(lambda: doctor().returncode == 0, 60, "healthy host")
    launch()
    with the_bug():
        assert "no agent has run" not in doctor().stdout


@pytest.mark.parametrize("carrier", [
    "pmem", pytest.param("nvdimm", marks=known_bug("post-copy-loses-an-nvdimm-vm"))])
def test_a_vm_outlives_a_post_copy_migration(launch, start, regions, shared, carrier):
    require_root()  # For userfaultfd.

    def boot_with_post_copy(*more):
        qemu = Monitor(start, [*QEMU, *emulated(launch("--carrier", carrier)["qemu"]), *more])
        qemu.qmp("migrate-set-capabilities", capabilities=[{"capability": "postcopy-ram", "state": True}])
        return qemu

    source, target = boot_with_post_copy(), boot_with_post_copy("-incoming", "defer")
    target.qmp("migrate-incoming", uri=f"unix:{shared}/migration")
    source.qmp("migrate-set-parameters", **{"max-bandwidth": 1000, "max-postcopy-bandwidth": 100_000})
    source.qmp("migrate", uri=f"unix:{shared}/migration")
    source.qmp("migrate-start-postcopy")
    ends = ("completed", "failed", "postcopy-paused")
    wait_for(lambda: source.qmp("query-migrate")["status"] in ends, 60, "end of the migration")
    with the_bug():
        assert source.qmp("query-migrate")["status"] == "completed" and target.process.poll() is None
