"""The real programs under two or three faults at once: markers, outages, new timescales and lost files."""

import ctypes
import functools
import mmap
import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

import pytest
from known_bug import known_bug, the_bug
from prerequisites import require_root
from rig import PREFIX, cotime, wait_for
from stopped_thread import stopped

SECOND = 10**9
SYNCED = 2
UNBOUNDED = 2**63 - 1
NOBODY = 65534
MARKERS_DATE = 168  # In a region: see protocol/records/host_status.h.


class Reading(ctypes.Structure):
    _fields_ = [("time_ns", ctypes.c_int64), ("error_ns", ctypes.c_int64), ("status", ctypes.c_int32),
                ("disruptions", ctypes.c_uint32), ("epoch", ctypes.c_uint64)]


class Stamp(ctypes.Structure):
    _fields_ = [("opaque", ctypes.c_uint64 * 4)]


LIBRARY = ctypes.CDLL(str(PREFIX / "lib/libcotime.so"))
LIBRARY.cotime_now.restype = Reading
LIBRARY.cotime_stamp_now.restype = Stamp

CODE = mmap.mmap(-1, mmap.PAGESIZE, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
CODE.write(bytes.fromhex("0f31 48c1e220 4809d0 c3"))  # rdtsc; shl $32, %rdx; or %rdx, %rax; ret
ticks = ctypes.CFUNCTYPE(ctypes.c_uint64)(ctypes.addressof(ctypes.c_char.from_buffer(CODE)))
reference = functools.partial(time.clock_gettime_ns, time.CLOCK_MONOTONIC_RAW)


@functools.cache
def tick_scale():
    def pair():
        tries = [(reference(), ticks(), reference()) for _ in range(100)]
        return min(tries, key=lambda one: one[2] - one[0])

    first = pair()
    time.sleep(0.1)
    last = pair()
    return ((last[0] - first[0]) << 56) // (last[1] - first[1])


class Guest:
    """An agent on a counter file (common/platform/counter.h), and one application's handle."""

    OFFSET, START, SCALE = 4, 8, 9

    def __init__(self, plant, name, *flags):
        self.plant, self.name = plant, name
        self.region = plant.regions / f"guest-{name}"
        path = plant.folder / f"{name}.counter"
        path.write_bytes(struct.pack("<8sQQQq24xqQ", b"COTCNTR1", 0, 62, 1, 10**14, 0, tick_scale()))
        with path.open("r+b") as file:
            self.words = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.flags = ["--counter", path, "--pauses-are-marked", *flags]
        plant.boot(name, *self.flags)
        self.handle = ctypes.c_void_p()
        wait_for(lambda: LIBRARY.cotime_open(bytes(plant.clock(name)), ctypes.byref(self.handle)) == 0,
                 20, "page")

    def now(self):
        return LIBRARY.cotime_now(self.handle)

    def status(self):
        """An agent that is held up has no report to show, so this waits for one."""
        def report():
            status = self.plant.in_guest(self.name, "status")
            return status if "rounds" in status else None

        return wait_for(report, 20, "report")

    def mark(self):
        self.plant.on_host("mark", self.name)

    def jump(self, nanoseconds):
        self.words[self.OFFSET] += nanoseconds

    def change_rate(self, ppm):
        old, now = self.words[self.SCALE], ticks()
        new = old + int(old * ppm / 1e6)
        self.words[self.START] += (now * old >> 56) - (now * new >> 56)
        self.words[self.SCALE] = new

    def timing_thread(self):
        threads = Path(f"/proc/{self.plant.agents[self.name].pid}/task").iterdir()
        [timing] = [thread for thread in threads if (thread / "comm").read_text() == "cotime-timing\n"]
        return int(timing.name)

    def kill_agent(self):
        self.plant.kill(self.plant.agents[self.name])

    def start_agent(self, status, *flags):
        self.plant.start_agent(self.name, *self.flags, *flags)
        self.plant.wait_until(self.name, status)
        rounds = self.status()["rounds"]
        wait_for(lambda: self.status()["rounds"] > rounds + 4, 20, "rounds")


def as_observer(guest):
    """Its handle then leaves no trace in the ceiling."""
    require_root()
    guest.plant.folder.chmod(0o755)
    os.seteuid(NOBODY)
    try:
        assert LIBRARY.cotime_open(bytes(guest.plant.clock(guest.name)), ctypes.byref(guest.handle)) == 0
    finally:
        os.seteuid(0)
    assert not LIBRARY.cotime_is_member(guest.handle)
    return guest


def stays_in(epoch, guest):
    """For three seconds."""
    end = time.monotonic() + 3
    while time.monotonic() < end and guest.now().epoch == epoch:
        time.sleep(0.01)
    return guest.now().epoch == epoch


def begin_another_timescale(plant):
    plant.start_daemon("off", "--identity", "another host")
    plant.boot("bystander")  # Once it is SYNCED, every region has the new timescale and its time.


def test_a_running_daemon_keeps_order_under_a_marker_of_another_timescale(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.kill_agent()
    plant.kill(plant.daemon)
    time.sleep(0.5)
    before = guest.now()
    begin_another_timescale(plant)
    guest.mark()
    guest.jump(-60 * SECOND)
    after = plant.in_guest("press", "now")
    assert after["epoch"] != before.epoch or after["time_ns"] >= before.time_ns


@pytest.mark.parametrize("restart", [False, True])
def test_consent_that_is_given_in_an_outage_takes_effect_after_it(plant, restart):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.jump(1000 * SECOND)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    plant.kill(plant.daemon)
    guest.mark()  # The evidence goes, so the consent has to wait for the daemon.
    rounds = guest.status()["rounds"]
    wait_for(lambda: guest.status()["rounds"] > rounds + 2, 20, "rounds")
    cotime("new-epoch", "--clock", plant.clock("press"), expect=3)
    before = guest.now()
    if restart:
        guest.kill_agent()
        guest.start_agent("HOLDOVER")
    plant.start_daemon()
    wait_for(lambda: guest.now().error_ns != UNBOUNDED, 20, "bound")
    assert guest.now().epoch != before.epoch


def test_the_hosts_consent_outlasts_a_pause_after_which_the_timing_thread_wakes_last(plant):
    plant.start_daemon()
    guest = Guest(plant, "press", "--max-unchecked-s", 1)
    with stopped(guest.timing_thread()):
        time.sleep(1.5)  # The host leaves a guest alone that may be SYNCED.
        guest.jump(1000 * SECOND)
        asked = subprocess.run([PREFIX / "bin/cotime", "new-epoch", "press", "--regions", plant.regions],
                               check=False)
    assert asked.returncode == 3
    wait_for(lambda: guest.now().status == SYNCED, 20, "SYNCED")


@pytest.mark.parametrize("in_outage", [False, True])
def test_consent_releases_an_observer_that_read_during_a_leap(plant, in_outage):
    plant.start_daemon()
    guest = as_observer(Guest(plant, "press"))
    guest.kill_agent()
    if in_outage:
        plant.kill(plant.daemon)
    guest.jump(1000 * SECOND)
    ahead = guest.now().time_ns
    guest.mark()
    guest.jump(-1000 * SECOND)
    guest.start_agent("HOLDOVER" if in_outage else "SYNCED")
    assert 0 <= guest.now().time_ns - ahead < 2**16, "it stands at the top of that quantum"
    cotime("new-epoch", "--force", "--clock", plant.clock("press"), expect=3 if in_outage else 0)
    if in_outage:
        plant.start_daemon()
    plant.wait_until("press", "SYNCED")
    assert guest.now().time_ns < ahead


def test_the_hosts_consent_in_an_outage_sets_the_clock_back_only_once(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.jump(1000 * SECOND)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    plant.kill(plant.daemon)
    wait_for(lambda: guest.status()["since_last_sample_ns"] > SECOND, 20, "outage")
    assert plant.on_host("new-epoch", "press")["started"]
    time.sleep(0.5)  # Any repeat of that consent has been dealt with.
    guest.jump(1000 * SECOND)
    before = guest.now()
    plant.start_daemon()
    wait_for(lambda: guest.status()["since_last_sample_ns"] < SECOND, 20, "exchange")
    assert stays_in(before.epoch, guest)


def test_a_consent_that_is_said_not_to_stand_sets_no_clock_back(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.jump(1000 * SECOND)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    before = guest.now()
    plant.agents["press"].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, plant.agents["press"].pid, os.WSTOPPED)
    assert "no consent stands" in cotime("new-epoch", "--clock", plant.clock("press"), expect=2).stderr
    plant.agents["press"].send_signal(signal.SIGCONT)
    assert stays_in(before.epoch, guest)


def test_a_hung_timing_thread_takes_no_consent_that_a_restart_would_lose(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.jump(1000 * SECOND)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    before = guest.now()
    with stopped(guest.timing_thread()):
        assert "no consent stands" in cotime("new-epoch", "--clock", plant.clock("press"), expect=2).stderr
    assert stays_in(before.epoch, guest)


@pytest.mark.parametrize("agent_down", [False, True])
def test_the_hosts_consent_in_an_outage_holds_for_the_timescale_that_follows(plant, agent_down):
    plant.start_daemon()
    guest = Guest(plant, "press", "--max-unchecked-s", 1)
    plant.kill(plant.daemon)
    wait_for(lambda: guest.status()["since_last_sample_ns"] > 2 * SECOND, 20, "outage")
    if agent_down:
        guest.kill_agent()
    cotime("new-epoch", "press", "--regions", plant.regions, expect=3)
    guest.jump(1000 * SECOND)
    before = guest.now()
    begin_another_timescale(plant)
    if agent_down:
        plant.start_agent("press", *guest.flags)
    assert not stays_in(before.epoch, guest)


def test_the_hosts_consent_is_spent_though_the_agent_restarts_at_once(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.jump(1000 * SECOND)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    plant.kill(plant.daemon)
    wait_for(lambda: guest.status()["since_last_sample_ns"] > SECOND, 20, "outage")
    assert plant.on_host("new-epoch", "press")["started"]
    guest.kill_agent()
    plant.start_agent("press", *guest.flags)
    time.sleep(1)
    guest.jump(1000 * SECOND)
    before = guest.now()
    plant.start_daemon()
    assert stays_in(before.epoch, guest)


@pytest.mark.parametrize("restart", [False, True])
def test_a_forced_consent_before_the_first_sync_releases_a_handle(plant, restart):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.kill_agent()
    plant.kill(plant.daemon)
    guest.jump(1000 * SECOND)
    ahead = guest.now().time_ns
    guest.jump(-1000 * SECOND)
    plant.clock("press").unlink()
    Path(f"{plant.clock('press')}.ceiling").unlink()
    plant.start_agent("press", *guest.flags)
    command = [PREFIX / "bin/cotime", "new-epoch", "--force", "--clock", plant.clock("press")]
    wait_for(lambda: subprocess.run(command, check=False).returncode == 3, 20, "standing consent")
    if restart:
        guest.kill_agent()
        plant.start_agent("press", *guest.flags)
    plant.start_daemon()
    wait_for(plant.clock("press").exists, 20, "page")
    plant.wait_until("press", "SYNCED")
    assert guest.now().time_ns < ahead


def test_consent_in_an_outage_stands_in_a_guest_that_nobody_vouches_for(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.kill_agent()
    guest.flags.remove("--pauses-are-marked")
    guest.start_agent("HOLDOVER")
    wait_for(lambda: guest.status()["since_last_sample_ns"] < SECOND, 20, "exchange")
    plant.kill(plant.daemon)
    wait_for(lambda: guest.status()["since_last_sample_ns"] > SECOND, 20, "outage")
    cotime("new-epoch", "--clock", plant.clock("press"), expect=3)
    guest.jump(1000 * SECOND)
    before = guest.now()
    plant.start_daemon()
    assert not stays_in(before.epoch, guest)


def test_a_cut_region_is_not_logged_as_a_fault_of_the_reference(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.region.write_bytes(b"")

    def dropouts():
        return [event for event in plant.in_guest("press", "events") if event.get("from") == "SYNCED"]

    wait_for(dropouts, 20, "dropout")
    assert all(event["cause"] != "reference_broke" for event in dropouts())


def test_a_guest_that_waits_for_consent_is_not_set_back_by_the_loss_of_its_page(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.jump(1000 * SECOND)
    plant.kill(plant.daemon)
    begin_another_timescale(plant)
    wait_for(lambda: guest.status()["needs_new_epoch"], 20, "wait for a new epoch")
    before = guest.now()
    guest.kill_agent()
    plant.clock("press").unlink()
    plant.start_agent("press", *guest.flags)
    wait_for(plant.clock("press").exists, 20, "page")
    wait_for(lambda: guest.now().epoch != before.epoch, 20, "new epoch")
    assert guest.now().time_ns >= before.time_ns


@pytest.mark.parametrize("jump_s", [50, 200])
def test_a_marker_in_an_outage_leads_by_no_more_than_the_drift(plant, jump_s):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.kill_agent()
    plant.kill(plant.daemon)

    def lead_at_a_marker():
        guest.mark()
        [date] = struct.unpack_from("<q", guest.region.read_bytes(), MARKERS_DATE)
        return guest.now().time_ns - date

    first_lead = lead_at_a_marker()
    guest.jump(jump_s * SECOND)
    guest.start_agent("HOLDOVER")
    time.sleep(4)
    rounds = guest.status()["rounds"]
    wait_for(lambda: guest.status()["rounds"] > rounds + 2, 20, "rounds")
    guest.kill_agent()
    assert lead_at_a_marker() - first_lead < SECOND / 1000


def test_two_markers_on_a_new_host_whose_daemon_is_down_leave_the_clock_near_it(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.kill_agent()
    plant.kill(plant.daemon)
    begin_another_timescale(plant)
    plant.kill(plant.daemon)
    time.sleep(3)
    guest.mark()
    guest.start_agent("HOLDOVER")
    assert guest.now().time_ns - reference() < SECOND / 2
    guest.kill_agent()
    guest.mark()
    assert guest.now().time_ns - reference() < SECOND / 2


def test_a_refutation_outlasts_page_and_region_before_it_is_on_the_disk(plant):
    plant.start_daemon()
    guest = Guest(plant, "press", "--oscillator", "shared")
    wait_for((plant.folder / "press/last-page").exists, 20, "note of the boot")
    guest.kill_agent()
    guest.jump(SECOND // 10)
    guest.start_agent("SYNCED")
    wait_for(lambda: guest.status()["oscillator"] == "refuted", 20, "contradiction")
    guest.kill_agent()
    (plant.folder / "press/press.failed-assumptions").unlink(missing_ok=True)
    guest.region.unlink()
    plant.clock("press").unlink()
    guest.start_agent("SYNCED")
    assert guest.status()["oscillator"] == "refuted"


@pytest.mark.parametrize("lost", ["region", "page", "both", "state too", "state before"])
def test_a_refuted_shared_oscillator_stays_refuted_when_a_file_is_lost(plant, lost):
    plant.start_daemon()
    guest = Guest(plant, "press", "--oscillator", "shared")
    guest.kill_agent()
    guest.jump(SECOND // 10)
    guest.start_agent("SYNCED")
    wait_for(lambda: guest.status()["oscillator"] == "refuted", 20, "contradiction")
    guest.kill_agent()
    guest.start_agent("SYNCED")
    assert guest.status()["oscillator"] == "refuted"
    note = plant.folder / "press/press.failed-assumptions"
    if lost == "state before":
        wait_for(note.exists, 20, "note")
        time.sleep(2)  # The new agent writes it once more.
        note.unlink()
        wait_for(note.exists, 20, "new note")
    wait_for(note.parent.exists, 20, "state folder")  # A busy disk can take longer than these agents live.
    guest.kill_agent()
    if lost == "state too":
        shutil.rmtree(note.parent)
    if lost == "state before":  # So only the disk is left to tell.
        Path(f"{plant.clock('press')}.ceiling").unlink()
    if lost != "page":
        guest.region.unlink()
    if lost != "region":
        plant.clock("press").unlink()
    guest.start_agent("SYNCED")
    assert guest.status()["oscillator"] == "refuted"


@known_bug("lost-file-forgets-a-refutation")
def test_a_refuted_shared_oscillator_stays_refuted_when_every_file_is_lost(plant):
    plant.start_daemon()
    guest = Guest(plant, "press", "--oscillator", "shared")
    guest.kill_agent()
    guest.jump(SECOND // 10)
    guest.start_agent("SYNCED")
    wait_for(lambda: guest.status()["oscillator"] == "refuted", 20, "contradiction")
    wait_for((plant.folder / "press/press.failed-assumptions").exists, 20, "note")
    guest.kill_agent()
    shutil.rmtree(plant.folder / "press")
    for file in guest.region, *plant.folder.glob("press.clock*"):
        file.unlink()
    guest.start_agent("SYNCED")
    with the_bug():
        assert guest.status()["oscillator"] == "refuted"


def test_a_restart_just_after_a_handover_keeps_the_evidence(plant):
    plant.start_daemon()
    guest = Guest(plant, "press", "--oscillator", "shared", "--sync-hz", 4)
    wait_for(lambda: guest.status()["evidence_span_ns"] > 3 * SECOND, 30, "evidence")
    plant.clock("press").unlink()
    deadline = time.monotonic() + 20
    while not plant.clock("press").exists():
        assert time.monotonic() < deadline
    guest.kill_agent()
    guest.start_agent("SYNCED")
    assert guest.status()["evidence_span_ns"] > 3 * SECOND


@pytest.mark.parametrize("floor_ns", [0, 1])
def test_exchanges_end_a_wrong_line_after_a_restart(plant, floor_ns):
    plant.start_daemon()
    guest = Guest(plant, "press", "--oscillator", "shared", "--envelope-step-ppm", 10,
                  "--max-unchecked-s", 300)
    wait_for(lambda: guest.status()["evidence_span_ns"] > 8 * SECOND, 30, "evidence")
    guest.kill_agent()
    guest.change_rate(5)
    guest.start_agent("SYNCED", "--lane-floor-to-host-ns", floor_ns)
    time.sleep(1.5)
    tries = [(guest.now(), reference()) for _ in range(1000)]
    assert max((one.time_ns - after for one, after in tries if one.status == SYNCED), default=0) <= 1000


def test_a_freeze_that_is_found_at_a_handover_takes_the_bound_from_wrong_stamps(plant):
    plant.start_daemon()
    guests = [Guest(plant, f"press{i}", "--oscillator", "shared", "--sync-hz", 1) for i in range(24)]
    time.sleep(3)  # Until their rounds are a second apart.
    stamps = []
    for guest in guests:
        guest.jump(-100_000)
        stamps.append((reference(), LIBRARY.cotime_stamp_now(guest.handle)))
        plant.clock(guest.name).unlink()
        guest.jump(-SECOND // 20)
        time.sleep(0.04)
    for guest in guests:
        wait_for(plant.clock(guest.name).exists, 20, "new page")
        wait_for(lambda: guest.now().status == SYNCED, 20, "SYNCED")
    for guest, (before, stamp) in zip(guests, stamps):
        reading = Reading()
        LIBRARY.cotime_convert(guest.handle, ctypes.byref(stamp), ctypes.c_size_t(1), ctypes.byref(reading))
        assert reading.error_ns == UNBOUNDED or before - reading.time_ns <= reading.error_ns


def test_a_lost_region_does_not_call_right_readings_wrong(plant):
    plant.start_daemon()
    guest = Guest(plant, "press")
    guest.region.write_bytes(b"")
    events = wait_for(lambda: (events := plant.in_guest("press", "events"))
                      and any(event.get("from") == "SYNCED" for event in events)
                      and events[-1].get("to") == "SYNCED" and events, 20, "recovery")
    assert "found_wrong" not in [event["cause"] for event in events]
