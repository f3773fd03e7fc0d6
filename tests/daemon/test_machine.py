"""What a kernel can do to its clocks, played by a preloaded stand-in; and the ids of timescales."""

import ctypes
import mmap
import os
import signal
import shutil
import time

import pytest
from rig import PREFIX, run, wait_for
from stopped_thread import stopped

SECOND = 1_000_000_000
UNBOUNDED = 2**63 - 1
MARKER, HELD = 2**40 - 1, 2**57
TAI = ("--reference", "tai", "--steering-limit-ppm", 1)


def shared_words(file, count):
    file.write_bytes(bytes(8 * count))
    with file.open("r+b") as opened:
        return (ctypes.c_int64 * count).from_buffer(mmap.mmap(opened.fileno(), 8 * count))


class Kernel:
    def __init__(self, folder):
        self.folder = folder
        self.shifts = shared_words(folder / "shifts", 2)
        self.offer("tsc", "tsc hpet")
        self.start_cpu()
        self.env = os.environ | {"LD_PRELOAD": str(PREFIX / "tests/stand-in-kernel.so"),
                                 "STAND_IN_KERNEL": str(folder)}

    def offer(self, current, available):
        (self.folder / "available_clocksource").write_text(available + " \n")
        (self.folder / "current_clocksource").write_text(current + "\n")

    def announce_device(self):
        with (self.folder / "uevent_seqnum").open("a") as count:
            count.write("1")

    def start_cpu(self):
        with (self.folder / "cpu_starts").open("a") as starts:
            starts.write("x")
        self.announce_device()


@pytest.fixture
def kernel(tmp_path):
    return Kernel(tmp_path)


def reading(plant):
    return plant.in_guest("press", "now")


def is_unbounded(plant):
    now = reading(plant)
    return now["status"] == "HOLDOVER" and now["error_ns"] == UNBOUNDED


def wait_until_synced(plant):
    return wait_for(lambda: (now := reading(plant))["status"] == "SYNCED" and now, 10, "SYNCED")


def stays_unbounded(plant):
    until = time.monotonic() + 0.7
    while time.monotonic() < until:
        assert is_unbounded(plant)
    return True


@pytest.mark.parametrize("trouble", ["suspend", "raw stood still", "another source"])
def test_readers_are_told_of_trouble_with_the_hosts_clocks_and_recover(plant, kernel, trouble):
    plant.start_daemon(env=kernel.env)
    plant.boot("press")
    before = reading(plant)
    if trouble == "suspend":
        kernel.shifts[0] += 12 * SECOND
    elif trouble == "raw stood still":
        kernel.shifts[1] -= 5_000
    else:
        kernel.offer("hpet", "tsc hpet")
    wait_for(lambda: reading(plant)["disruptions"] > before["disruptions"], 2, "disruption")
    assert wait_until_synced(plant)["epoch"] == before["epoch"]


@pytest.mark.parametrize("listed", ["hpet", "hpet refined-jiffies jiffies tsc"], ids=["tickless", "periodic"])
def test_nothing_is_served_once_the_kernel_has_withdrawn_the_tsc(plant, kernel, listed):
    plant.start_daemon(env=kernel.env)
    plant.boot("press")
    kernel.offer("hpet", listed)
    wait_for(lambda: is_unbounded(plant), 2, "unbounded readings")
    assert stays_unbounded(plant)
    assert plant.in_guest("press", "status")["daemon"]["reference"] == "tsc_withdrawn"


def region_of_vm(plant):
    """The words of a VM's host_status, once the daemon serves it."""
    plant.on_host("provision", "vm")
    with (plant.regions / "guest-vm").open("r+b") as file:
        words = (ctypes.c_uint64 * 16).from_buffer(mmap.mmap(file.fileno(), 4096), 128)
    wait_for(lambda: words[2] != 0, 10, "timescale in the VM's region")
    return words


def test_a_cpu_that_comes_online_marks_vms_and_no_process(plant, kernel):
    plant.start_daemon(env=kernel.env)
    plant.boot("press")
    status, before = region_of_vm(plant), reading(plant)
    signal = status[0]
    kernel.announce_device()
    time.sleep(0.3)
    assert status[0] == signal
    kernel.start_cpu()
    wait_for(lambda: status[0] & MARKER != signal & MARKER, 2, "marker")
    assert reading(plant)["disruptions"] == before["disruptions"]


def test_a_vm_is_told_at_once_that_the_host_has_withdrawn_the_tsc(plant, kernel):
    """Each withdrawal comes just after the daemon's regular look, which takes place four times a second."""
    plant.start_daemon(env=kernel.env)
    status = region_of_vm(plant)
    delays = []
    for _ in range(5):
        kernel.offer("hpet", "hpet")
        began = time.monotonic()
        wait_for(lambda: status[0] & HELD, 2, "alarm")
        delays.append(time.monotonic() - began)
        kernel.offer("tsc", "tsc hpet")
        wait_for(lambda: not status[0] & HELD, 2, "end of the alarm")
        wait_for(lambda: plant.on_host("status")["daemon"]["reference"] == "fine", 5, "recovery")
    assert sorted(delays)[2] < 0.15, delays


def test_a_daemon_that_finds_the_tsc_withdrawn_tells_readers_before_it_gives_up(plant, kernel):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.daemon)
    kernel.offer("hpet", "hpet")
    plant.start_daemon(env=kernel.env)
    assert plant.daemon.wait(10) == 3
    assert is_unbounded(plant)


def leave_to_a_standby(plant, kernel, guests):
    plant.start_standby(env=kernel.env)
    plant.wait_for_standby(guests)
    plant.kill(plant.daemon)


def test_a_standby_marks_vms_when_a_cpu_comes_online(plant, kernel):
    plant.start_daemon(env=kernel.env)
    status = region_of_vm(plant)
    leave_to_a_standby(plant, kernel, 1)
    signal = status[0]
    kernel.start_cpu()
    wait_for(lambda: status[0] & MARKER != signal & MARKER, 10, "marker")


@pytest.mark.parametrize("trouble", ["suspend", "another source", "withdrawn"])
def test_a_standby_tells_of_trouble_with_the_hosts_clocks_and_only_a_daemon_ends_it(plant, kernel, trouble):
    plant.start_daemon(env=kernel.env)
    plant.boot("press")
    leave_to_a_standby(plant, kernel, 1)
    if trouble == "suspend":
        kernel.shifts[0] += 12 * SECOND
    else:
        kernel.offer(*{"another source": ("hpet", "tsc hpet"), "withdrawn": ("tsc", "hpet")}[trouble])
    wait_for(lambda: is_unbounded(plant), 10, "the alarm")
    kernel.offer("tsc", "tsc hpet")
    assert stays_unbounded(plant)
    plant.start_daemon(env=kernel.env)
    wait_until_synced(plant)


def sleep_hook(plant, stage):
    run(PREFIX / "bin/cotime-host", "--regions", plant.regions, "--sleep-hook", stage, timeout=10)


@pytest.mark.parametrize("ends_by", ["the hook", "the suspend"])
def test_the_sleep_hook_keeps_guests_unbounded_until_the_suspend_is_over(plant, kernel, ends_by):
    plant.start_daemon(env=kernel.env)
    plant.boot("press")
    sleep_hook(plant, "pre")
    assert stays_unbounded(plant)
    if ends_by == "the hook":
        sleep_hook(plant, "post")
    else:
        kernel.shifts[0] += 12 * SECOND
    wait_until_synced(plant)


def test_a_suspend_beside_a_standby_is_as_without_one(plant, kernel):
    def findings():
        return (plant.regions / "guest-press").read_bytes()[133]

    plant.start_daemon(env=kernel.env)
    plant.start_standby(env=kernel.env)
    plant.boot("press")
    plant.wait_for_standby(1)
    sleep_hook(plant, "pre")
    assert stays_unbounded(plant)
    kernel.shifts[0] += 12 * SECOND
    wait_until_synced(plant)
    assert findings() == 0  # The stamps from before keep their bounds.


def test_a_reference_that_can_step_is_dated_before_the_hooks_alarm_is_lifted(plant):
    def alarms():
        return int.from_bytes((plant.regions / "guest-press").read_bytes()[133:135], "little")

    plant.start_daemon("off", *TAI)
    plant.boot("press")
    sleep_hook(plant, "pre")
    assert stays_unbounded(plant)
    before = alarms()
    sleep_hook(plant, "post")
    wait_until_synced(plant)
    assert alarms() >= before + 2  # One leaves the time, and the next lifts the hold.


def test_the_sleep_hook_needs_no_daemon_and_outlasts_its_start(plant):
    plant.start_daemon()
    plant.boot("press")
    plant.kill(plant.daemon)
    sleep_hook(plant, "pre")
    plant.start_daemon()
    assert stays_unbounded(plant)


def test_an_agent_has_no_bound_once_its_own_kernel_has_withdrawn_the_tsc(plant, kernel):
    plant.start_daemon()
    plant.boot("press", env=kernel.env)
    kernel.offer("hpet", "hpet")
    wait_for(lambda: is_unbounded(plant), 2, "unbounded readings")
    assert stays_unbounded(plant)


@pytest.mark.parametrize("trouble", ["suspend", "another source"])
def test_a_process_notices_trouble_with_its_hosts_clocks_while_the_daemon_is_down(plant, kernel, trouble):
    plant.start_daemon()
    plant.boot("press", env=kernel.env)
    plant.kill(plant.daemon)
    if trouble == "suspend":
        kernel.shifts[0] += 12 * SECOND
    else:
        kernel.offer("hpet", "tsc hpet")
    wait_for(lambda: is_unbounded(plant), 2, "unbounded readings")


def test_another_clock_source_ends_the_sharing_of_the_oscillator(plant, kernel):
    plant.start_daemon(env=kernel.env)
    plant.boot("press")
    assert plant.in_guest("press", "status")["oscillator_vouched_by"] == "process"
    kernel.offer("hpet", "tsc hpet")
    wait_for(lambda: plant.in_guest("press", "status")["oscillator_vouched_by"] == "reference_off_tsc",
             2, "news of the clock source")


def guests_hook(plant, stage):
    run(PREFIX / "bin/cotime-guest", "--regions", plant.regions, "--name", "press",
        "--clock", plant.clock("press"), "--sleep-hook", stage, timeout=10)


@pytest.mark.parametrize("agent", ["running", "dead", "hung"])
def test_a_guest_that_suspends_itself_is_unbounded_first_and_disrupted_after(plant, agent):
    plant.start_daemon()
    plant.boot("press")
    before = reading(plant)
    if agent == "dead":
        plant.kill(plant.agents["press"])
    if agent == "hung":
        plant.agents["press"].send_signal(signal.SIGSTOP)
    guests_hook(plant, "pre")
    if agent == "hung":
        assert is_unbounded(plant)
        plant.agents["press"].send_signal(signal.SIGCONT)
    if agent == "dead":
        plant.start_agent("press")
    assert stays_unbounded(plant)
    guests_hook(plant, "post")
    assert wait_until_synced(plant)["disruptions"] > before["disruptions"]


@pytest.mark.parametrize("marked_over", [False, True])
def test_a_hung_agent_whose_timing_thread_wakes_first_gives_no_bound_before_the_suspend(plant, marked_over):
    plant.start_daemon()
    plant.boot("press")
    agent = plant.agents["press"]
    with stopped(agent.pid):
        agent.send_signal(signal.SIGSTOP)
        guests_hook(plant, "pre")
        if marked_over:
            plant.on_host("mark", "press")
        os.kill(agent.pid, signal.SIGCONT)
        assert stays_unbounded(plant)
    assert stays_unbounded(plant)
    guests_hook(plant, "post")
    wait_until_synced(plant)


class Epochs:
    """Runs daemons on a `tai` reference that is the raw clock plus an offset."""

    def __init__(self, plant):
        self.plant = plant
        self.offset = shared_words(plant.folder / "offset", 1)
        self.offset[0] = 1000 * SECOND
        self.env = os.environ | {"LD_PRELOAD": str(PREFIX / "tests/steppable-tai.so"),
                                 "TAI_OFFSET": str(plant.folder / "offset")}
        self.guests = 0

    def now(self):
        """As a guest that boots now finds it."""
        self.guests += 1
        name = f"guest{self.guests}"
        self.plant.boot(name)
        self.plant.kill(self.plant.agents[name])
        return self.plant.in_guest(name, "now")["epoch"]

    def of_run(self, *flags):
        self.plant.start_daemon("off", *flags, env=self.env)
        epoch = self.now()
        self.plant.kill(self.plant.daemon)
        return epoch


def test_an_epoch_id_is_never_used_twice(plant):
    epochs = Epochs(plant)
    seen = [epochs.of_run(), epochs.of_run(*TAI), epochs.of_run(), epochs.of_run(*TAI)]
    epochs.offset[0] -= 37 * SECOND
    seen.append(epochs.of_run(*TAI))
    assert len(set(seen)) == 5


def test_an_epoch_outlasts_a_restart_and_the_loss_of_either_folder(plant):
    epochs = Epochs(plant)
    first = epochs.of_run(*TAI)
    for lost in [plant.folder / "host", plant.regions]:
        shutil.rmtree(lost)
        assert epochs.of_run(*TAI) == first


def test_only_another_timescale_raises_the_alarm(plant):
    epochs = Epochs(plant)
    epochs.of_run()
    before = plant.in_guest("guest1", "now")["disruptions"]
    epochs.of_run()
    assert plant.in_guest("guest1", "now")["disruptions"] == before
    epochs.of_run(*TAI)
    assert plant.in_guest("guest1", "now")["error_ns"] == UNBOUNDED


def new_epoch(plant, where, expect=0):
    if where == "guest":
        return plant.in_guest("press", "new-epoch", expect=expect)
    return plant.on_host("new-epoch", "press", expect=expect)


@pytest.mark.parametrize("where, step_s", [("guest", 37), ("host", 999)])
def test_a_reference_that_is_set_far_back_begins_a_new_epoch(plant, where, step_s):
    epochs = Epochs(plant)
    plant.start_daemon("off", *TAI, env=epochs.env)
    plant.boot("press")
    before = reading(plant)
    assert new_epoch(plant, where, expect=1) == {"started": False, "epoch": before["epoch"]}
    epochs.offset[0] -= step_s * SECOND
    wait_for(lambda: plant.in_guest("press", "status")["needs_new_epoch"], 5, "wait for consent")
    assert new_epoch(plant, where)["started"]
    assert wait_until_synced(plant)["epoch"] == epochs.now() != before["epoch"]
