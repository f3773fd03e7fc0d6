"""How far chronyd lags a slew of the host, by the rate of its feed.

    /usr/bin/python3 experiments/feed_rate/compare.py "$(scripts/unpack chrony)"

chronyd has -x and no CAP_SYS_TIME, so it corrects only its own idea of the time. Run it as root.
"""

import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

STEADY_S, SLEW_S = 3, 3


def corrections(root: Path, folder: Path, hertz: int, poll: int, ppm: float) -> list[float]:
    """Each is an error that chronyd found after the slew began."""
    (folder / "conf").write_text(f"""
        refclock SOCK {folder}/sock refid COTM poll {poll} filter 1 precision 1e-7
        maxjitter 0.000001
        port 0
        cmdport 0
        bindcmdaddress /
        pidfile {folder}/pid
        logdir {folder}
        log tracking
        logbanner 0
    """)
    chronyd = subprocess.Popen(
        ["setpriv", "--bounding-set=-sys_time", "--inh-caps=-sys_time", str(root / "usr/sbin/chronyd"),
         "-x", "-d", "-u", "root", "-f", str(folder / "conf")], stderr=subprocess.DEVNULL,
        env=os.environ | {"LD_LIBRARY_PATH": str(root / "usr/lib/x86_64-linux-gnu")})
    try:
        time.sleep(1)
        slew_from, steady_lines = time.monotonic() + STEADY_S, 0
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender:
            while (since := time.monotonic() - slew_from) < SLEW_S:
                if since > 0 and not steady_lines:
                    steady_lines = (folder / "tracking.log").read_text().count("\n")
                offset = ppm * 1e-6 * max(since, 0) + random.gauss(0, 50e-9)
                now = divmod(time.time_ns() // 1000, 10**6)
                sender.sendto(struct.pack("qqdiiii", *now, offset, 0, 0, 0, 0x534F434B), str(folder / "sock"))
                time.sleep(1 / hertz)
    finally:
        chronyd.terminate()
        chronyd.wait()
    rows = [line.split() for line in (folder / "tracking.log").read_text().splitlines()[steady_lines:]]
    return [abs(float(row[6])) for row in rows if row[2] == "COTM"]


def main() -> None:
    for _ in range(3):
        for ppm in (2, 20, 500):
            for hertz, poll in ((10, -3), (40, -5), (160, -7)):
                with tempfile.TemporaryDirectory() as folder:
                    worst = max(corrections(Path(sys.argv[1]), Path(folder), hertz, poll, ppm))
                print(f"{ppm} ppm, {hertz} Hz: {worst * 1e6:.2f} us", flush=True)


if __name__ == "__main__":
    main()
