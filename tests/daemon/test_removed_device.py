"""A PTP device that goes and comes back, as when its driver is loaded again."""

import os
import urllib.request

from rig import run, wait_for

FINE, UNREADABLE = 0, 1

# Any character device is a PTP clock for as long as $DEVICE leads to it.
STAND_IN = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (clock < 0 && (clock & 7) == 3) {
    struct stat opened, named;
    if (fstat(~(clock >> 3), &opened) || stat(getenv("DEVICE"), &named) || opened.st_rdev != named.st_rdev)
      return errno = ENODEV, -1;
    clock = CLOCK_MONOTONIC_RAW;
  }
  return syscall(SYS_clock_gettime, clock, time);
}
"""


def reference_state(address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=10) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return None
    return next(int(line.split()[1]) for line in lines if line.startswith("cotime_host_reference_state"))


def test_the_daemon_serves_a_device_that_has_come_back(plant):
    module, device = plant.folder / "device.so", plant.folder / "ptp"
    run("cc", "-x", "c", "-", "-shared", "-fPIC", "-o", module, input=STAND_IN)
    device.symlink_to("/dev/null")
    address = plant.free_address()
    plant.start_daemon(address, "--reference", device, "--steering-limit-ppm", 100,
                       env=os.environ | {"LD_PRELOAD": str(module), "DEVICE": str(device)})
    plant.start_agent("press")
    wait_for(lambda: reference_state(address) == FINE, 20, "fine reference")
    device.unlink()
    wait_for(lambda: reference_state(address) == UNREADABLE, 20, "alarm")
    device.symlink_to("/dev/zero")
    wait_for(lambda: reference_state(address) == FINE, 4, "fine reference")
