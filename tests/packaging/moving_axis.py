"""Two libvirt hosts that share TAI, and a Linux VM whose axis fires on it. The second has less uptime."""

import json
import shutil
import time

from image import Image
from libvirt_host import LibvirtHost
from rig import PACKAGES, PREFIX, wait_for


def power_on_cell(start, shared, set_up, packages=PACKAGES):
    """`set_up` is run on each host before its daemon starts. Their system clocks stand in for two that a time
    daemon keeps together."""
    clocks = shutil.copy(PREFIX / "tests/other-host.so", shared)  # Where the daemon's user can read it.
    utc_less_raw = time.time_ns() - time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    hosts = []
    for name, days in ("one", 2), ("two", 1):
        hosts.append(host := LibvirtHost(start, shared, name, days, packages))
        host.take_vms_for_kvm()
        host.record_pass("unscaled")
        host.run("sh", "-ec", set_up)
        host.start_daemon("--config /etc/cotime/host.toml",
                          [f"LD_PRELOAD={clocks}", f"OTHER_UTC={utc_less_raw - days * 86400 * 10**9} 0"])
    return hosts


def image_with_axis(folder, packages=PACKAGES):
    image = Image(folder, release=packages)
    shutil.copy(PREFIX / "tests/axis", image.root / "usr/bin")
    return image


def start_axis(shell, max_error_ns):
    wait_for(lambda: shell.attempt("test -e /run/cotime/clock")[1] == 0, 120, "clock page")
    shell.sh(f"su plc -c 'axis {max_error_ns}' >/run/stops 2>&1 &")
    wait_for(lambda: stops(shell), 120, "first tick")


def stops(shell):
    """Each time that the axis has begun to fire, as axis.cpp describes it."""
    return [json.loads(line) for line in shell.sh("cat /run/stops").splitlines()]
