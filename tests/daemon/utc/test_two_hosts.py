"""Two emulated hosts run the packages beside Debian's ptp4l. A third VM is their grandmaster and switch.

The hosts' guests are processes. The network is made of socket pairs, and so reaches nothing else.
"""

import json
import re
import shutil
import socket
import statistics
import sys
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor

from rig import LIBRARIES, PREFIX, SOURCE, unpack, wait_for

sys.path.append(str(SOURCE / "tests/packaging"))
from image import STOCK_KERNEL, Image  # noqa: E402
from vm import Vm  # noqa: E402

GUESTS = ("press", "lathe")
FOLLOWING, LOST, SILENT, UNREACHABLE = 1, 2, 3, 5
PTP4L, CHRONYD = 1, 2
# Its steering stays within 200 ppm either way. It steps the clock only when it first locks. Its own checks
# would take the emulator's delays for faults.
PTP4L_SETTINGS = """[global]
network_transport L2
time_stamping software
domainNumber 24
logAnnounceInterval -1
announceReceiptTimeout 4
logSyncInterval -3
logMinDelayReqInterval -3
tx_timestamp_timeout 5000
sanity_freq_limit 0
max_frequency 200000
pi_proportional_const 0.3
pi_integral_const 0.02
"""
ON_TAI = ("SET GRANDMASTER_SETTINGS_NP clockClass {} clockAccuracy 0x21 offsetScaledLogVariance 0xffff "
          "currentUtcOffset 37 leap61 0 leap59 0 currentUtcOffsetValid 1 ptpTimescale 1 timeTraceable 1 "
          "frequencyTraceable 1 timeSource 0x20")

Tick = namedtuple("Tick", "deadline told error tai_before tai_after tsc_before tsc_after")


def make_image(folder):
    image = Image(folder)
    image.copy("usr/sbin/ptp4l", "usr/sbin/pmc", "lib/systemd/system/ptp4l@.service",
               source=unpack("linuxptp"))
    image.copy("usr/sbin/chronyd", source=unpack("chrony"))
    for library in unpack("chrony").glob(f"{LIBRARIES}/*.so*"):
        shutil.copy(library, image.root / LIBRARIES)
    for module in ("failover", "net_failover", "virtio_net"):
        shutil.copy(*unpack(STOCK_KERNEL).rglob(f"{module}.ko"), image.root)
    shutil.copy(PREFIX / "tests/fleet-probe", image.root / "usr/bin")
    image.write("etc/linuxptp/ptp4l.conf", PTP4L_SETTINGS + "slaveOnly 1\n")
    for name, line in (("passwd", "_chrony:x:123:123::/:/bin/false\n"), ("group", "_chrony:x:123:\n")):
        image.write(f"etc/{name}", (image.root / "etc" / name).read_text() + line)
    image.write("etc/grandmaster", PTP4L_SETTINGS)
    image.write("etc/server",
                "local stratum 3\nallow 127.0.0.1\ncmdport 0\nbindcmdaddress /\npidfile /run/server\n")
    image.write("etc/chrony/chrony.conf", "server 127.0.0.1 minpoll -2 maxpoll -2\n")
    # Emulated rounds fill a CPU, and would starve ptp4l. So they have the second to themselves.
    image.write("etc/cotime/host.conf.d/utc.toml", "steering_limit_ppm = 500\ncpu = 1\n")
    return image.pack()


class Host(Vm):
    def start_guests(self):
        self.sh("until systemctl start cotime-host; do sleep 1; done")
        for guest in GUESTS:
            self.sh(f"export COTIME_CLOCK=/run/{guest}; "
                    f"taskset 2 cotime-guest --regions /dev/shm/cotime --name {guest} --clock /run/{guest} "
                    f"--state /tmp/{guest}.state --sync-hz 16 >/dev/null 2>&1 & "
                    "until cotime now --json 2>&1 | grep -q host_clock; do sleep 0.2; done; "
                    f"fleet-probe source >/tmp/{guest} &")

    def learns(self, state, program=PTP4L, identity=0, clock_class=0):
        """Waits until every guest has that source. Returns the moment at which each got it, in seconds."""
        def moments():
            lines = self.sh("sleep 0.5; cd /tmp; tail -qn 1 " + " ".join(GUESTS)).splitlines()
            found = [int(line.split()[0]) / 1e9 for line in lines
                     if line.endswith(f" {state} {program} {identity} {clock_class}")]
            return len(found) == len(GUESTS) and found

        return wait_for(moments, 120, "such source in every guest")

    def learns_from_ptp4l(self, state, *source):
        change = r" to SLAVE on" if state == FOLLOWING else r": SLAVE to "
        moments = self.learns(state, PTP4L, *source)
        log = self.sh("journalctl --sync; journalctl -o cat -u ptp4l@eth0 | grep SLAVE")
        knew = [float(stamp) for stamp in re.findall(rf"\[([\d.]+)\].*{change}", log)]
        delays = [moment - max(stamp for stamp in knew if stamp <= moment) for moment in moments]
        assert max(delays) <= 5
        return delays


def on_each(hosts, command):
    for side, host in enumerate(hosts):
        host.send(command.format(side=side))
    outputs, statuses = zip(*(host.output_and_status() for host in hosts))
    assert statuses == (0, 0), outputs
    return outputs


def check_cycles(hosts):
    def common_ticks():
        north, south = ({int(line.split()[0]): Tick(*map(int, line.split())) for line in text.splitlines()}
                        for text in on_each(hosts, "sleep 2; tail -n 200 /tmp/ticks | sed '$d'"))
        pairs.update({deadline: (north[deadline], south[deadline]) for deadline in north.keys() & south})
        return len(pairs) >= 100

    # Each TSC is this machine's plus a constant. Shared memory gives their difference, without cotime.
    south_ahead, north_ahead = map(int, on_each(
        hosts, "fleet-probe meet /sys/bus/pci/devices/0000:00:10.0/resource2 {side}"))
    lead = (north_ahead - south_ahead) / 2
    pairs = {}
    on_each(hosts, "COTIME_CLOCK=/run/press fleet-probe cycle >/tmp/ticks & echo $! >/tmp/cycle")
    wait_for(common_ticks, 300, "hundred ticks that both guests fired on time")
    on_each(hosts, "kill $(cat /tmp/cycle)")
    ghz = float(re.search(r"([\d.]+) MHz", hosts[0].sh("dmesg | grep 'tsc: Detected'"))[1]) / 1000

    rows = []
    for north, south in pairs.values():
        for tick in (north, south):
            assert tick.tai_before - tick.error <= tick.told <= tick.tai_after + tick.error
        # How much later north took its reading, and how well that is known.
        later = ((north.tsc_before + north.tsc_after - south.tsc_before - south.tsc_after) / 2 - lead) / ghz
        blur = (north.tai_after - north.tai_before + south.tai_after - south.tai_before) / 2
        hosts_apart = (north.tai_before + north.tai_after - south.tai_before - south.tai_after) / 2 - later
        guests_apart = north.told - south.told - later
        assert abs(guests_apart) <= north.error + south.error + abs(hosts_apart) + blur
        rows.append((abs(guests_apart), abs(hosts_apart), abs(guests_apart - hosts_apart),
                     north.error + south.error, blur))
    medians = [round(statistics.median(column)) for column in zip(*rows)]
    print("medians in ns: guests {} apart, hosts {}, difference {}, bounds {}, brackets {}".format(*medians))
    assert medians[1] < 10**9, "ptp4l has not brought the hosts together, which booted a year apart"


def test_guests_of_two_hosts_share_a_schedule_and_learn_what_becomes_of_the_grandmaster(plant, tmp_path):
    def boot(kind, name, year, cables, *devices):
        def start(command, pass_fds):
            return plant.start(*command, pass_fds=[*pass_fds, *(cable.fileno() for cable in cables)])

        network = ["-netdev", "hubport,id=own,hubid=0", "-device",
                   f"virtio-net-pci,netdev=own,romfile=,mac=52:54:00:00:00:{year % 100}"]
        for number, cable in enumerate(cables):
            network += ["-netdev", f"socket,id=cable{number},fd={cable.fileno()}",
                        "-netdev", f"hubport,id=port{number},hubid=0,netdev=cable{number}"]
        (tmp_path / name).mkdir()
        vm = kind(start, image, tmp_path / name, "-rtc", f"base={year}-06-15T12:00:00", *network,
                  *devices, kernel_arguments="net.ifnames=0")
        vm.sh("modprobe virtio_pci && insmod /failover.ko && insmod /net_failover.ko &&"
              "insmod /virtio_net.ko && ip link set lo up && ip link set eth0 up")
        return vm

    def start_grandmaster(identity, clock_class):
        clock.sh(f"ptp4l -f /etc/grandmaster -i eth0 --clockIdentity 000000.0000.00000{identity} & "
                 f"echo $! >/tmp/pid; until pmc -u -b 0 -d 24 '{ON_TAI.format(clock_class)}' | "
                 "grep -q RESPONSE; do sleep 0.1; done")

    def all_learn(what, *source):
        delays = [delay for host in hosts for delay in host.learns_from_ptp4l(*source)]
        print(f"{what}: the guests knew {min(delays):.2f} to {max(delays):.2f} s after ptp4l")

    image = make_image(tmp_path)
    (north_end, north_port), (south_end, south_port) = socket.socketpair(), socket.socketpair()
    (plant.regions / "meeting").write_bytes(bytes(1 << 20))
    parts = ("-object", f"memory-backend-file,id=meeting,share=on,size=1M,mem-path={plant.regions}/meeting",
             "-device", "ivshmem-plain,memdev=meeting,addr=0x10", "-smp", "2")
    with ThreadPoolExecutor() as pool:
        clock, *hosts = pool.map(lambda each: boot(*each), [(Vm, "clock", 2030, [north_port, south_port]),
                                                            (Host, "north", 2029, [north_end], *parts),
                                                            (Host, "south", 2028, [south_end], *parts)])
        clock.qmp("set_link", name="own", up=False)
        start_grandmaster(1, 6)
        list(pool.map(Host.start_guests, hosts))
    north, south = hosts

    north.sh("chronyd -x -u root")
    north.learns(LOST, CHRONYD)
    north.sh("chronyd -x -u root -f /etc/server")
    north.learns(FOLLOWING, CHRONYD, 0x7F000001, 4)
    north.sh("kill $(cat /run/server)")
    north.learns(LOST, CHRONYD)
    south.learns(0, 0)
    south.sh("chronyd -x -u _chrony 'cmdport 0'")
    south.learns(LOST, CHRONYD)
    assert south.show("cotime-source-chronyd", "ActiveState") == "active"

    on_each(hosts, "systemctl start ptp4l@eth0")
    for host in hosts:
        host.learns(LOST)
    clock.qmp("set_link", name="own", up=True)
    all_learn("first", FOLLOWING, 1, 6)
    assert north.sh("stat -c '%U %G %a' /run/ptp4l") == "root root 660"
    assert "0" not in north.sh(f"grep ^G /proc/{north.show('cotime-host', 'MainPID')}/status").split()
    check_cycles(hosts)

    clock.sh("kill -KILL $(cat /tmp/pid)")
    all_learn("dead", LOST)
    start_grandmaster(1, 6)
    all_learn("back", FOLLOWING, 1, 6)
    for what, up, source in (("cut off", False, [LOST]), ("mended", True, [FOLLOWING, 1, 6])):
        clock.qmp("set_link", name="own", up=up)
        all_learn(what, *source)
    clock.sh("kill -KILL $(cat /tmp/pid)")
    start_grandmaster(2, 7)
    all_learn("replaced", FOLLOWING, 2, 7)

    for action, source in (("kill -s STOP", [SILENT]), ("kill -s CONT", [FOLLOWING, PTP4L, 2, 7]),
                           ("stop", [UNREACHABLE])):
        north.sh(f"systemctl {action} ptp4l@eth0")
        north.learns(*source)
    assert json.loads(north.sh("cotime status --json"))["daemon"]["reference"] == "fine"
