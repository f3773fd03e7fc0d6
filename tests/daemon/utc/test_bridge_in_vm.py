"""Kernel stamps in an emulated VM, whose system clock a real chronyd slews and steps, and which is paused."""

import json
import signal
import subprocess
import time

from rig import PREFIX, cotime, wait_for
from test_chrony_in_vm import make_image  # It also puts the VMs' helpers on the path.
from vm import CAN_SYNC, Judge, Vm, dax_post, make_post, note_if_synced_is_not_judged, post_device, provision


class StampJudge(Judge):
    """Each tally has two parts: for a bridge with a limit of 100 ppm, and for one with the kernel's own."""

    def __init__(self, plant, post):
        self.process = plant.start(PREFIX / "tests/bridge-probe", "judge", post, stdout=subprocess.PIPE)
        self.process.stdout.readline()
        self.unbounded = [0, 0]

    def tally(self):
        self.process.send_signal(signal.SIGUSR1)
        parts = json.loads(self.process.stdout.readline())
        assert not any(part["dishonest"] for part in parts), parts
        self.unbounded = [lost + part["stamps"] - part["bounded"]
                          for lost, part in zip(self.unbounded, parts)]
        return parts

    def rate_ppm(self):
        first, last = (wait_for(lambda: (part := self.watch(1)[0])["stamps"] and part, 60, "stamps")
                       for _ in range(2))
        return ((last["kernel_ns"] - first["kernel_ns"]) / (last["truth_ns"] - first["truth_ns"]) - 1) * 1e6

    def is_steady(self):
        parts = self.watch(0.2)
        bounded = all(0 < part["stamps"] == part["bounded"] for part in parts)
        return bounded and (parts[0]["synced"] or not CAN_SYNC)

    def see_through(self, event, bridges_that_lose):
        wait_for(lambda: self.tally() and all(self.unbounded[:bridges_that_lose]), 60, f"loss at {event}")
        wait_for(self.is_steady, 60, f"bounds after {event}")
        print(f"{event}: {self.unbounded} stamps unbounded")
        self.unbounded = [0, 0]


def test_no_stamp_is_outside_its_bound(plant, tmp_path):
    note_if_synced_is_not_judged()
    devices = provision(plant.regions, "ivshmem")
    plant.start_daemon("off", "--mode", "poll")
    post = make_post(tmp_path / "post")
    vm = Vm(lambda command, **options: plant.start(*command, **options), make_image(tmp_path, "bridge-probe"),
            tmp_path, *devices, *post_device(post))
    vm.sh("mkdir -p /run/cotime /var/lib/cotime; chronyd -u root manual")
    vm.sh("cotime-guest --pauses-are-marked >/tmp/agent.log 2>&1 &")
    wait_for(lambda: vm.attempt("test -e /run/cotime/clock && chronyc tracking")[1] == 0, 120, "clock page")
    vm.sh(f"bridge-probe stamp {dax_post(vm)} >/dev/null 2>&1 &")
    judge = StampJudge(plant, post)
    wait_for(lambda: judge.watch(0.1)[0]["stamps"], 60, "stamps")
    # An emulated kernel may have measured its TSC badly. This leaves its clock 40 ppm fast.
    vm.sh(f"chronyc 'dfreq {judge.rate_ppm() - 40}'")
    judge.see_through("the start", 0)
    print(f"steady at {judge.rate_ppm():.0f} ppm: {judge.watch(3)}")

    # This slew breaks 100 ppm by too little to be seen. The bound covers that if the offset moves one way.
    vm.sh("chronyc -m 'dfreq 40' 'doffset 0.0003'")
    print(f"a gentle slew: {judge.watch(2)}")
    judge.see_through("a gentle slew", 0)
    for seconds in 0.05, -0.03:
        vm.sh(f"chronyc 'doffset {seconds}'")
        judge.see_through(f"a slew of {seconds} s", 1)
        vm.sh(f"chronyc -m 'doffset {30 * seconds:.1f}' makestep")
        judge.see_through(f"a step of {30 * seconds:.1f} s", 2)

    with judge.between_readings():
        vm.qmp("stop")
    time.sleep(0.5)  # The emulated TSC stands still meanwhile.
    cotime("mark", "press", "--regions", plant.regions)
    vm.qmp("cont")
    judge.see_through("a pause", 2)
